# B5: the command line sent a purge again

- **Finder:** an independent tester (a model).
- **Symptom:** the read of a purge's response failed with EHOSTUNREACH. The command sent the purge to the next URL, and destroyed a new repository of that name.
- **Cause:** the client took the error's kind for proof that nothing was sent. Linux also reports these kinds on an established connection.
- **Fix:** the connector marks the errors of a connection attempt, and only those are refusals. An error of the same kind later is an unknown outcome.
- **Cost:** the client uses ureq's `unversioned` connector interface.
- **Test:** `client::tests::only_a_failed_connection_attempt_is_a_refusal` in `crates/admin`.
