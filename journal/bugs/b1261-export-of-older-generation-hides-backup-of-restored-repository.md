# B1261: the export of an older generation hides the backup of a restored and renamed repository

- **Status:** open. It is a remainder of [B1110](b1110-export-hides-backup-of-restored-and-renamed-repository.md).
- **Finder:** an independent tester (a model), by reading the code.
- **Symptom:** A repository is restored into a new cluster, and renamed before its first export. An older generation is restored under its name, and only that is exported. A restore omits the renamed one, and a pruning deletes its generation.
- **Cause:** The export searches for a restored repository only if the one under the name is not restored from the same id.
- **Why it is open:** Without that condition, each export after a restore with `--at` would cost one request per repository outside the directory. The fix that [B1242](b1242-export-hides-backup-after-restore-into-the-same-cluster.md) needs would avoid that. It was not attempted.
- **Script:** `backups_0_8/export_of_older_generation_hides_backup_of_restored_repository.py`.
