# B650: the purge of a long history on full disks stops the nodes

- **Status:** Open. Release 0.7.0 has it too.
- **Finder:** an independent tester (a model).
- **Symptom:** Each disk of 256 MiB has only its reserve of 32 MiB free, and a repository has 46,000 or more history entries with names of 196 bytes, or 150,000 with names of 32 bytes.
  After `repo gc --retention 0s`, nodes exit with "cannot compact the index: No space left on device", and a restart does not make them ready. With 30,000 entries of the long names, the erasure succeeds.
- **Cause:** Inferred from that error and the code. The purge writes one tombstone per entry before the collection frees any object. The tombstones start a compaction of the index, which writes its new tables before it deletes the old ones.
  It checks for no space, and its failure stops the node. Unlike the log, the tables of a compaction are not limited to a fraction of a small reserve.
- **Rejected options:** Refusing the tombstones below a threshold fails the command that is meant to free space, and bounds no compaction. Deleting the entries after the collection helps only if that frees enough.
- **Possible fix:** The storage limits the input of a compaction to the free space, and postpones one that fails with `ENOSPC`.
- **Tests:** The expected failure `admitted_0_7/history_purge_fills_disk_reserve`. The full reserve of 2 GiB was not tested.
