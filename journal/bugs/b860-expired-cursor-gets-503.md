# B860: an expired cursor gets 503 in a mixed cluster with a node down

- **Status:** fixed. The fix of B770 caused it.
- **Finder:** an independent tester (a model).
- **Symptom:** Two nodes run 0.8.0, two run 0.7.0, and the fifth is down. A cursor that is older than `event_retention` gets the retained events and then 503 for each request, instead of 410. Current cursors work.
- **Cause:** The nodes of 0.7.0 prune alone. Those of 0.8.0 do not prune, because only two nodes report an expired stamp. The cursor thus has two pruned logs and two readable ones, and each answer needs three.
- **Fix:** If fewer than three logs of a group are readable, a readable one counts as pruned once its node has reported an expired stamp beyond the cursor's last majority. The 410 still needs three nodes, and replaces only a 503.
- **Cost:** The 503 remains until a node of 0.8.0 has observed the age, at most 1/64 of the retention later.
- **Rejected options, not built:** Answering 410 at two pruned logs lets two fast clocks expire a valid cursor. Counting a node of 0.7.0 as expired brings B770 back for mixed clusters.
- **Tests:** `page::tests::expires_an_unreadable_cursor_after_three_observations`.
