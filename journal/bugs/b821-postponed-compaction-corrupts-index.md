# B821: a postponed compaction blocked all erasures, and shutdowns then corrupted the index

- **Status:** fixed. No release had it.
- **Finder:** an independent tester (a model), in the fix of [B650](b650-history-purge-fills-the-reserve.md).
- **Symptom:** One node had 7 MiB of a reserve of 32 MiB free, and an index of about 1 MiB. The 171st erasure of the cluster did not answer. After a few orderly restarts, that node could not read its index, and moved its data aside.
- **Cause:** Below a quarter of the reserve, no compaction started, however small. Each erasure adds runs to level 0, and checkpoints wait from 250 runs on. That of a shutdown does not wait, and the tree stores the run count in a byte.
- **Fix:** From 20 runs on, a compaction starts if its input fits into half of the free space. A checkpoint fails instead of writing the 256th run, and the next start replays the log.
- **Cost:** With 255 runs, a shutdown logs an error. If no compaction fits, the node's writes and erasures still wait for space after 250 checkpoints.
- **Tests:** `full_disks::index_merges_small_tables_below_a_quarter_of_the_reserve` and `shutdowns_without_space_for_a_compaction_keep_the_index_readable`.
