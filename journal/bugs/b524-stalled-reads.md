# B524: stalled reads were not detected

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** While the reads of objects blocked on one node, it passed `/servingz`, and the requests proxied to it never ended.
- **Cause:** Only the log was watched.
- **Fix:** The storage counts the reads of data files in progress, in two generations. Each heartbeat starts the next generation unless a read of the previous one remains. After 3 s of that, the disk is stalled, with the same consequences as for the log.
- **Cost:** Two uncontended atomic operations per read. One read of over 3 s takes its node out of the load balancers until it ends.
- **Limits:** Reads of spool files and of clone snapshots are not watched (B983). A response whose headers have been sent stays on its replica.
- **Tests:** `failover::read_continues_after_replicas_whose_reads_stall` and `objects::read_progress::tests`.
