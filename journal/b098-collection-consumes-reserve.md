# B98: a collection used space on a full disk

- **Finder:** an independent tester (a model).
- **Symptom:** `gc` copied a part of a large file, stopped for lack of space, and kept both.
- **Cause:** compaction deletes a file only after its last live entry has moved.
- **Fix:** if the live entries do not fit, the dead blocks of the file are deallocated first. The copy starts only if they fit then.
- **Cost:** in that case, a request that still reads a deleted entry of the file fails with a retryable error.
- **Test:** `full_disks::collection_frees_a_file_whose_live_entries_do_not_fit_beside_it`.
