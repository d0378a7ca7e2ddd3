# B772: the cluster's feed had `is_end` before an acknowledged commit

- **Status:** fixed for the requests that a node of 0.8.0 serves, except for the remainder below. Release 0.7.0 has it, as an empty page.
- **Finder:** an independent tester (a model).
- **Symptom:** far-1 reached only the west. After a commit through far-1, a page through east-1 had `is_end` without its event, in 29 of 30 attempts.
- **Cause:** Only the coordinator has the event at the acknowledgement, and the other voters have a vote. `is_end` skipped an unreachable log, and accepted a settlement of votes that was up to 10 minutes old.
- **Fix:** Each node tracks its replicas with a vote. For `is_end`, a majority of every group reads those repositories, and its logs are read afterwards. That majority includes a voter of each acknowledged change,
  so the documented exception for a coordinator that has just stopped is gone too. A repository's feed has `is_end` only with the log of the replica that has read all refs.
- **Rejected options, not measured:** Settling only if a source is missing overlooks a coordinator that has restarted without its unsynced event. Settling within the read of the log would delay all events behind one vote, and miss a value that a merge skips.
- **Cost:** A page that can have `is_end` needs one more round trip to a majority, and a barrier for each repository with an update in flight. Concurrent requests share both. It waits up to 1.5 s for an undecided vote before it returns its events without `is_end`.
  A replica locks one of 64 sets at its first vote and after its last one.
- **Mixed clusters:** A node of 0.7.0 has no request that settles its votes. A group without three settled nodes of 0.8.0 therefore needs all five logs, which include the coordinator's, and no node passes a request to a reader of 0.7.0.
  The price is that pages lack `is_end` while a node of such a group is unreachable, so `refquorum events` without `--follow` fails after 60 s (B984). After a long partition, that outlasts the fault (B985).
  A node that proxies the whole request, because of a stalled disk or a partition, can still select a node of 0.7.0. Its page has no field `is_end`.
  The only request of 0.7.0 that reveals votes is `/list-digests`. It scans a whole group, which is too slow for a page, and answers only an occupant, which the group may not have in 0.8.0.
- **Remainder:** In such a group, a coordinator can restart without its unsynced event before any voter has learned of the commit. Excluding that would deny `is_end` to healthy clusters during the whole upgrade. That is [B1180](b1180-early-end-during-upgrade.md).
- **Tests:** The simulated sequences `cluster_feed_ends_after_the_update_of_a_coordinator_in_a_partial_partition` and `cluster_feed_ends_after_the_update_of_a_coordinator_that_has_just_stopped_beside_a_dead_node`.
  The rule for a repository's feed has none. For mixed clusters: `page::tests::needs_all_logs_for_the_end_without_a_settled_majority`.
