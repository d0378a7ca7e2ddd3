# B902: one node without outbound connections made its site refuse the cluster's feed

- **Status:** fixed. Release 0.7.0 has it. It is B525 on another route.
- **Finder:** an independent tester (a model).
- **Symptom:** The site's reader accepted connections, but could open none. Every `GET /events` through the other nodes of the site got 503.
- **Cause:** The called node passed the reader's `no quorum` to the client. In a busy cluster, the reader would instead have filled each page from its own log, without the events of the other groups.
- **Fix:** After that refusal, a node that reaches a majority of every group follows the logs itself. A reader whose feed has lacked a majority for 3 s declines at once.
- **Other routes:** Proxied requests, landings and revocations already continue on another node. `call_coordinator` and `swap_registers` return the refusal of their first coordinator, which uses only the replication links.
- **Rejected option:** Bypassing the reader for 30 s after a refusal was built and removed. It needs state, and misses the reader that never refuses.
- **Cost:** The first requests after 10 s without a consumer take 1.5 s longer. A refusal despite a responsive majority takes twice as long.
- **Tests:** `failover::cluster_feed_continues_after_a_reader_that_cannot_open_connections`.
