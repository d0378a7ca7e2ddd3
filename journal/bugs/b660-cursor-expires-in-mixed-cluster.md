# B660: a current cursor expires in a mixed cluster beside a dead node

- **Status:** open, and given up. The fix of B461 causes it.
- **Finder:** an independent tester (a model).
- **Symptom:** Two nodes run 0.8.0, two run 0.7.0, and the fifth is down for longer than `event_retention`. After three nodes have rebooted, a cursor that was never behind gets 410.
- **Cause:** The position of an absent node advances only up to what a majority has reported as settled, and 0.7.0 reports nothing. A rebooted node is read from that position, and has pruned those events.
- **Workaround:** Finish replacing the binaries within `event_retention`.
- **Failed attempt:** Commit 13e25f00 counted the absent report of 0.7.0 as settled. It was reverted, because that skips an event silently as in B461, and a refusal is the smaller harm.
- **Rejected options, not built:** The two nodes of 0.8.0 cannot settle for the group, because the dead node and the two of 0.7.0 can be the three voters. Ignoring the pruned stamp of a rewound node skips the same event as the failed attempt.
  The fix of B770 stops the pruning on the nodes of 0.8.0, but they inherit that of the others.
- **Why no rule of the reader fixes it:** Let the dead node and the two of 0.7.0 have voted for a change that only the dead node has applied. Every response of the feed's requests is the same as without that change.
  Advancing the position skips its event in one case, and keeping it expires the cursor in the other. Only the votes tell the two apart.
  The change feed of 0.7.0 omits votes. `/list-digests` covers them, but answers only an occupant of the group. The position is shared by all groups, so one group without a running node of 0.8.0 still holds it.
  A periodic comparison of digests would therefore fix only the clusters in which every group has one. It was not built, because it changes a safety rule that the simulation cannot check without running 0.7.0.
- **Tests:** The expected failure `events_0_8/cursor_stops_in_mixed_cluster_beside_dead_node`.
