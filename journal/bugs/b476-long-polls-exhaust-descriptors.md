# B476: long polls of the cluster's feed exhausted the descriptors

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** With 2,048 descriptors, 1,010 polls took all of them. The node answered no new client, and exited at its next log segment.
- **Cause:** Each poll held a connection to the site's reader, which neither node counted. So did each queued landing. The limit on proxied requests did not depend on the descriptor limit, and had no counterpart on the receiver.
- **Fix:** The peer connections that requests hold share an eighth of the descriptor limit, in both directions. Landings leave a quarter of that, and long polls half. Beyond it, a poll of the cluster's feed is served from the called node's own caches, and other requests get 503. A push or a clone that cannot create a helper thread continues without it; that had aborted the node.
- **Incomplete first fix:** Long polls and landings had the same limit, so the idle polls of one read-only token made a node refuse landings.
- **Rejected option, not measured:** Refusing the excess polls is unnecessary, because consumers that share a cache need no connection each.
- **Cost:** Below 32,768 descriptors, a node proxies fewer requests at once than before. Ref reads are not counted, because they usually share the link.
- **Tests:** The integration test `events::long_polls_of_the_cluster_feed_hold_a_bounded_number_of_peer_connections`, which also lands changes beside the polls. The failure to create a thread has no test.
