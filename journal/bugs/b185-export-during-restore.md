# B185: an export replaced the files of an unfinished restore

- **Finder:** an independent tester (a model).
- **Symptom:** The repeated restore exited with 0 and an empty repository. The backup was in `@replaced/`.
- **Cause:** The export took the new repository for another one that had got the name.
- **Fix:** A restore creates the repository with the default branch `restore-in-progress`, and sets the real one after the refs. An export fails a repository with that branch or the temporary size limit, if the directory has another one's files under its name. [B234](b234-export-of-unfinished-restore.md) removed that condition.
- **Not chosen:** The temporary size limit as the only mark, because it is set after the creation. A file in the export directory, which may be read-only.
- **Cost:** One more change of settings per restored repository. Its `HEAD` is unborn until it has its refs.
- **Test:** `backups::export_keeps_the_files_of_an_unfinished_restore`.
- **Found by a reviewer (a model):** a restore that failed at `max_refs_size` had already set the real branch. That is now the last step of the upload (`backups::restore_stays_unfinished_until_its_last_push`).
