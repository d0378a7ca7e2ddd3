# B94: single deletions filled the reserve

- **Finder:** an independent tester (a model).
- **Symptom:** on full disks, a few thousand deletions made a majority exit.
- **Cause:** a checkpoint was due by record bytes, but each sync takes a frame of 4 KiB.
- **Fix:** the filled segments count too.
- **Cost:** more checkpoints under small, separately synced writes.
- **Test:** `full_disks::bounds_the_log_while_small_records_are_synced_one_by_one`.
