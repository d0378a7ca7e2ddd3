# B612: a cursor got 503 forever after a second recovery from the same backup

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** A consumer took a cursor after a recovery, and the cluster was restored and recovered again. In half of the cases, every node then answered that its map was older than the cursor.
- **Cause:** Both recoveries pick a random map version in the same range. A cursor with a higher version counted as one of a map that had yet to arrive.
- **Fix:** After its wait for that map, the node reads the map from a majority. If that is older too, the cursor gets 410.
- **Rejected option, not measured:** The lineage in the cursor would not cover the cursors that 0.7.0 has issued.
- **Cost:** One majority read, only for such a cursor.
- **Tests:** `events::tests::expires_a_cursor_whose_map_the_cluster_has_never_stored`.
