# B456: behind a keep-alive proxy, one push committed twice

- **Finder:** an independent tester (a model).
- **Symptom:** The response to a push was lost, another client reset the branch, and libcurl resent the push, which undid the reset.
- **Cause:** The proxy kept the connection that the node closes to prevent a resend (B136).
- **Fix:** A replica remembers when it last advertised to each token. A push whose ref has not changed since then is new. Otherwise the replica reads the history, and if the token has made the same change, asks all replicas for a later advertisement. Without one, the outcome is unknown. The check uses the snapshot of the transaction. A stale push that the local history has gets an unknown outcome too.
- **Rejected options:** Git echoes no nonce of the advertisement, except in a signed push. A nonce in a redirect costs every push a round trip and a warning. A receipt per push doubles the registers that a push writes, and cannot tell a resent push from a new equal one either.
- **Cost:** Counted from the code: one lookup in the local history per push of a Git client, and a scan of 64 entries per stale one. A barrier and a majority read of the history if the advertisement came from another replica, or if the last change of the ref has expired or had several refs. Cluster version 8.
- **Limit:** An advertisement to the same token between the reset and the resend hides the resend. So do more than 64 changes, or a purged history.
- **Tests:** `idempotency::resent_push_neither_commits_again_nor_is_rejected` and `git_repeats_a_push_after_a_reset_of_several_refs`.
