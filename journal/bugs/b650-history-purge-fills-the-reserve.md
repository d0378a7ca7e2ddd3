# B650: the purge of a long history on full disks stops the nodes

- **Status:** Fixed. Release 0.7.0 has it too.
- **Finder:** an independent tester (a model).
- **Symptom:** Each disk of 256 MiB has only its reserve of 32 MiB free, and a repository has 46,000 or more history entries with names of 196 bytes, or 150,000 with names of 32 bytes.
  After `repo gc --retention 0s`, nodes exit with "cannot compact the index: No space left on device", and a restart does not make them ready. With 30,000 entries of the long names, the erasure succeeds.
- **Cause:** The purge writes one tombstone per entry before the collection frees any object. The tombstones start a compaction of the index, which writes its new tables before it deletes the old ones.
  It checked for no space, and its failure stops the node. Unlike the log, the tables of a compaction are not limited to a fraction of a small reserve.
- **Rejected options:** Refusing the tombstones below a threshold fails the command that is meant to free space, and bounds no compaction. Deleting the entries after the collection helps only if that frees enough.
- **Fix:** A compaction starts only if its input fits above a quarter of the reserve. Otherwise level 0 is merged into an empty level above the others, or the compaction waits. Checkpoints then continue up to 250 runs in level 0.
  From 20 runs on, the input may take half of the free space ([B821](b821-postponed-compaction-corrupts-index.md)).
  The tree's crate does not export the type that an own strategy needs, so the storage asks the leveled strategy for its choice in advance.
- **Cost:** While a compaction waits, lookups check more tables, and tombstones free no space in the index. If level 0 itself does not fit, writes stall after 250 checkpoints until there is space.
- **Tests:** `full_disks::index_rewrites_no_table_that_exceeds_the_free_space`. The full reserve of 2 GiB was not tested.
