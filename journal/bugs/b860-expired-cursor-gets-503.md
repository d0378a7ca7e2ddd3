# B860: an expired cursor gets 503 in a mixed cluster with a node down

- **Status:** open. The fix of B770 causes it.
- **Finder:** an independent tester (a model).
- **Symptom:** Two nodes run 0.8.0, two run 0.7.0, and the fifth is down. A cursor that is older than `event_retention` gets the retained events and then 503 for each request, instead of 410. Current cursors work.
- **Cause:** The nodes of 0.7.0 prune alone. Those of 0.8.0 do not prune, because only two nodes report an expired stamp. The cursor thus has two pruned logs and two readable ones, and each answer needs three.
- **Workaround:** Start again without a cursor, or run 0.8.0 on a third node that is up.
- **Rejected options, not built:** Answering 410 at two pruned logs lets two fast clocks expire a valid cursor. Counting a node of 0.7.0 as expired brings B770 back for mixed clusters.
- **Tests:** The expected failure `events_0_8/expired_cursor_gets_503_in_mixed_cluster`.
