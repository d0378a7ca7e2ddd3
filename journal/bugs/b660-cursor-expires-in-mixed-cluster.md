# B660: a current cursor expires in a mixed cluster beside a dead node

- **Status:** open. The fix of B461 causes it.
- **Finder:** an independent tester (a model).
- **Symptom:** Two nodes run 0.8.0, two run 0.7.0, and the fifth is down for longer than `event_retention`. After three nodes have rebooted, a cursor that was never behind gets 410.
- **Cause:** The position of an absent node advances only up to what a majority has reported as settled, and 0.7.0 reports nothing. A rebooted node is read from that position, and has pruned those events.
- **Workaround:** Finish replacing the binaries within `event_retention`.
- **Failed attempt:** Commit 13e25f00 counted the absent report of 0.7.0 as settled. It was reverted, because that skips an event silently as in B461, and a refusal is the smaller harm.
- **Rejected options, not built:** The two nodes of 0.8.0 cannot settle for the group, because the dead node and the two of 0.7.0 can be the three voters. Ignoring the pruned stamp of a rewound node skips the same event as the failed attempt.
  The fix of B770 stops the pruning on the nodes of 0.8.0, but they inherit that of the others.
- **Untried:** A node of 0.8.0 could compare the seat digests of a majority every 5 minutes, and read each repository that differs. That helps only groups with such a node, and the simulation cannot run 0.7.0 to check it.
- **Tests:** The expected failure `events_0_8/cursor_stops_in_mixed_cluster_beside_dead_node`.
