# B437: packing truncated downloads and clones

- **Finder:** an independent tester (a model).
- **Symptom:** A packing step replaced 270 data files while a client read an object of the newest. The download was truncated, and a clone failed.
- **Cause:** Only the first 256 files of a step stayed open for older readers, and the compaction deleted the others.
- **Fix:** Each replaced file has a lease. The background compaction postpones the deletion of a file whose lease has no descriptor. Any other deletion, as for an erasure, opens the file first.
- **Rejected options, none measured:** A descriptor for every file has no bound in normal operation. A descriptor in each stream misses the time between a lookup and its first read, and hides the open file from an erasure.
- **Cost:** A slow reader delays the release of the space of all replaced files, and not only of 256. An erasure or `repo gc` during such a read takes one descriptor per file.
- **Tests:** `refquorum-storage`, `packs::reader_keeps_each_of_many_files_that_one_packing_replaces`.
