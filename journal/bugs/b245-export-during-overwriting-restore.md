# B245: an export replaced the backup of an unfinished `repo restore --overwrite`

- **Finder:** an independent tester (a model), as a lead.
- **Symptom:** a restore failed after it had deleted a ref. The next export exited with 0 and replaced the only bundle by one without a branch of the backup.
- **Cause:** an existing repository without a size limit got neither marker of [B185](b185-export-during-restore.md). The export also checked the markers only in the description from before its clone.
- **Fix:** with `--overwrite`, such a repository gets the temporary limit before its refs change. An export repeats its attempt if `settings_version` has changed during the clone.
- **Incomplete at first:** with the marker alone, an export that had read the description before the restore began still replaced the bundle.
- **Found by a reviewer (a model):** a restore without `--overwrite` into an existing repository had no marker either. It now has one if the repository is empty, and neither it nor the export has a limit.
- **Regression on the way:** the first version marked every repository with the export's limit. A second reviewer (a model) showed that a concurrent commit then failed the restore of a deleted branch,
  and left the repository without its limit (`backups::failed_restore_of_a_deleted_branch_keeps_the_limit`).
- **Limit:** the restore of an export from before 0.3.0 sets no marker on an existing repository, because it must keep a limit that the export does not record.
  Neither does an import, or any other restore without `--overwrite` into an existing repository ([B248](b248-unmarked-restore.md)). A restore that 0.5.0 left unfinished on such a repository cannot be recognized: repeat it before the next export.
- **Cost:** two more changes of settings per marked repository. If that restore fails, even before its first push, the repository's exports fail until it is repeated or the limit is set or removed.
  A change of the size limit during a clone costs another clone.
- **Tests:** `backups::export_keeps_the_files_of_an_unfinished_overwriting_restore`, `backups::export_detects_an_overwriting_restore_that_starts_before_its_clone`,
  `backups::export_keeps_the_files_of_an_unfinished_restore_into_an_empty_repository`.
