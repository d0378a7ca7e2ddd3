# B603: an export published a generation with an empty manifest

- **Finder:** an independent tester (a model).
- **Symptom:** On a full network disk, the repository was `exported`. A restore then failed, also with `--at` for an intact earlier generation.
- **Cause:** The file system reports a failed write at the `close` or sync of that descriptor. The export ignored the first, and synced a new descriptor. `--at` failed for every later unreadable manifest.
- **Fix:** `write_and_sync` syncs each file on the descriptor that wrote it, and the manifest and `refs` are read back. `--at` skips an unreadable generation if the confirmed time of an earlier one is after that time, or if its `refs` was modified over a minute after it and the selected generation has its original modification time. Otherwise the error names `--generation`.
- **Rejected options, none measured:** Skipping every empty manifest would silently restore an older state after the truncation of a complete one.
- **Cost:** Two small reads per generation.
- **Tests:** `transfer_faults::export_syncs_each_file_on_the_descriptor_that_wrote_it`, `export_publishes_no_generation_after_a_lost_write` and `restore_by_time_skips_an_empty_manifest_only_if_it_is_provably_later`.
