# B604: a full backup disk could not be pruned

- **Finder:** an independent tester (a model).
- **Symptom:** On a full XFS volume, every pruning failed with `ENOSPC` before it deleted anything.
- **Cause:** It created a marker file and a lock file per repository first.
- **Fix:** After `ENOSPC` or `EDQUOT`, a run continues without its marker. A pruning then takes the exclusive lock on the existing `.locks/.lock` in place of the lock files, which also excludes the runs of 0.7.0.
- **Rejected options, none measured:** A lock on the directory of the generations would not exclude 0.7.0, and NFS needs a writable descriptor for it.
- **Cost:** Such a pruning waits for all other runs, and delays new ones.
- **Tests:** `transfer_faults::pruning_needs_no_new_file`.
