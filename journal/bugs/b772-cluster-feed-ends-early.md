# B772: the cluster's feed had `is_end` before an acknowledged commit

- **Status:** fixed once all nodes run 0.8.0. Release 0.7.0 has it, as an empty page.
- **Finder:** an independent tester (a model).
- **Symptom:** far-1 reached only the west. After a commit through far-1, a page through east-1 had `is_end` without its event, in 29 of 30 attempts.
- **Cause:** Only the coordinator has the event at the acknowledgement, and the other voters have a vote. `is_end` skipped an unreachable log, and accepted a settlement of votes that was up to 10 minutes old.
- **Fix:** Each node tracks its replicas with a vote. For `is_end`, a majority of every group reads those repositories, and its logs are read afterwards. That majority includes a voter of each acknowledged change,
  so the documented exception for a coordinator that has just stopped is gone too. A repository's feed has `is_end` only with the log of the replica that has read all refs.
- **Rejected options, not measured:** Settling only if a source is missing overlooks a coordinator that has restarted without its unsynced event. Settling within the read of the log would delay all events behind one vote, and miss a value that a merge skips.
- **Cost:** A page that can have `is_end` needs one more round trip to a majority, and a barrier for each repository with an update in flight. Concurrent requests share both. It waits up to 1.5 s for an undecided vote before it returns its events without `is_end`.
  A replica locks one of 64 sets at its first vote and after its last one.
- **Remainder:** A node of 0.7.0 has no request that settles its votes, and counts as settled. Otherwise a mixed cluster with one node down would have no `is_end`.
- **Tests:** The simulated sequences `cluster_feed_ends_after_the_update_of_a_coordinator_in_a_partial_partition` and `cluster_feed_ends_after_the_update_of_a_coordinator_that_has_just_stopped_beside_a_dead_node`.
  The rule for a repository's feed has none. The expected failure `events_0_8/feed_ends_early_in_mixed_cluster` shows the remainder.
