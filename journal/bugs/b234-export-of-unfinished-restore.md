# B234: an export of an unfinished restore into a new directory succeeded

- **Finder:** an independent tester (a model).
- **Symptom:** after a killed restore, an export to a new directory and its restore both exited with 0, and gave 5,000 of 12,000 refs.
- **Cause:** the fix of [B185](b185-export-during-restore.md) failed such a repository only if the directory had another one's files under its name.
- **Fix:** the export always fails it.
- **Limit:** such an export of 0.5.0 still restores what it has. The repository keeps the default branch `restore-in-progress`, so its next export fails.
- **Cost:** a repository whose operator has chosen that branch, or the size limit 2^63 - 1, has no export until the setting changes.
- **Test:** `backups::export_keeps_the_files_of_an_unfinished_restore`.
