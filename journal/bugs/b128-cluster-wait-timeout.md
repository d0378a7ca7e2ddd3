# B128: `cluster wait` ignored its timeout

- **Finder:** an independent tester (a model).
- **Symptom:** `cluster wait --timeout 1min` failed after 3 s while the cluster was being founded, so the manual's deployment failed when pasted.
- **Cause:** the loop returned the first refusal that outlasted the client's own retries.
- **Fix:** a refusal means "not settled yet". Without `--timeout`, that holds only after the first answer, so that a wrong URL is still an error.
- **Cost:** none.
- **Test:** `administration::waits_for_a_cluster_that_refuses_connections_until_the_timeout`.
- **Second attempt:** an independent tester (a model) showed that a paused node held `--timeout 3s` for over 70 s. A status request now has 15 s, and none is repeated after the timeout.
