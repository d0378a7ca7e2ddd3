# B1243: an export misses the rename of a repository that release 0.7.0 has restored

- **Status:** open. It is a remainder of [B1110](b1110-export-hides-backup-of-restored-and-renamed-repository.md) and [B1111](b1111-restore-duplicates-restored-and-renamed-repository.md).
- **Finder:** a developer (a model).
- **Symptom:** That of both bugs, if the command line of release 0.7.0 has restored the repository. By the code, the same holds below cluster version 8, and while the restore is unfinished.
- **Cause:** Only the checkpoint of a finished restore identifies the exported repository.
- **Why it is open:** Such a repository differs from an unrelated import only by its commits, which forks share.
- **Script:** `backups_0_8/export_misses_rename_after_restore_by_earlier_release.py`.
