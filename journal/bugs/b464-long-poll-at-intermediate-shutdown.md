# B464: a long poll ended early when an intermediate node shut down

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** A poll of a renamed repository passed a node of the name's group, which got SIGTERM. The client got `known_oid` after 3 of 15 s.
- **Cause:** The proxy ended the wait at a shutdown whatever the hop count. The fix of [K50](k050-long-poll-at-replica-shutdown.md) covered only the replica.
- **Fix:** The proxy and the polls of refs and events share `refuse_proxied_wait`, so the called node continues the wait.
- **Rejected option, not measured:** Continuing the wait would delay the shutdown by up to 300 s.
- **Cost:** None.
- **Tests:** The integration test `proxied_requests::long_poll_continues_after_the_shutdown_of_an_intermediate_node`.
