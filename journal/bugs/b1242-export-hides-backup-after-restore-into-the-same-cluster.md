# B1242: an export hides the backup of a repository that is restored into the same cluster and renamed

- **Status:** open. It is a remainder of [B1110](b1110-export-hides-backup-of-restored-and-renamed-repository.md).
- **Finder:** a developer (a model).
- **Symptom:** A deleted repository is restored into its cluster, and renamed before its next export. Another takes its name, and only that is exported. A restore omits the renamed one, and a pruning deletes its generation as that of a deleted repository.
- **Cause:** The export searches for a restored repository only if the generation is from another cluster.
- **Why it is open:** Without that condition, every reuse of a deleted name would cost one request per repository outside the directory. A fix needs the `restored_id_hash` in the listing. That was not attempted.
- **Script:** `backups_0_8/export_hides_backup_after_restore_into_the_same_cluster.py`.
