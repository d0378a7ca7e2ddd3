# B981: idle long polls of the cluster's feed made a node refuse proxied long polls

- **Status:** fixed.
- **Finder:** a review of the fix of B476.
- **Symptom:** Once the polls of `GET /events` held a sixteenth of the descriptor limit, each proxied long poll of a repository got 503.
- **Cause:** Both had the same limit, although only the first kind can be served without a connection.
- **Fix:** The requests to a site's reader may take half of the long polls' share.
- **Cost:** A node follows the logs itself from half as many polls on.
- **Tests:** `peer_connections::tests::requests_for_the_cluster_feed_leave_connections_to_proxied_long_polls`.
