# B985: a cursor gets no `is_end` in a mixed cluster after a long partition

- **Status:** open, with no attempt at a fix. The fix of B772 causes it.
- **Finder:** an independent tester (a model).
- **Symptom:** Two nodes run 0.8.0. A node of 0.7.0 was unreachable for the reader for longer than `event_retention`, and is back. A cursor that was never behind gets all events, but no `is_end`, although all five nodes are reachable.
- **Cause:** The position of the absent node has not advanced (B660), and the node has pruned its log beyond it. That log stays unreadable for this cursor, and `is_end` needs all five (B984).
- **Workaround:** By the code, run 0.8.0 on three nodes of each group, or start again without a cursor.
- **Tests:** The expected failure `events_0_8/mixed_cluster_has_no_end_after_long_partition`.
