# B871: HAProxy did not retry the refusals of an isolated node

- **Status:** fixed before any release had it.
- **Finder:** an independent tester (a model), in the fix of B608.
- **Symptom:** Each read that a node was proxying when it became isolated reached the client as 503, although all replicas ran.
- **Cause:** The node counted the silent replicas as lost, and therefore prevented the balancer's retry.
- **Fix:** It prevents the retry only while it can serve most groups, itself or through a relay.
- **Cost:** HAProxy also retries a fatal read that has already ended the majority of most groups.
- **Tests:** `proxied_requests::load_balancer_may_retry_the_refusal_of_an_isolated_node`.
