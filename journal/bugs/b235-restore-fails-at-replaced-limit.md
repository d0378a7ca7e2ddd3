# B235: `repo restore --overwrite` failed at the size limit that it replaces

- **Finder:** an independent tester (a model).
- **Symptom:** every repetition failed with `exceeds the limit max_stored_size`, although the export had no limit.
- **Cause:** only a repository that the restore had created got the temporary limit.
- **Fix:** with `--overwrite`, an existing limit becomes the temporary one before the refs change, if the export records its limit.
- **Cost:** two more changes of settings. If that restore fails, the repository keeps the temporary limit, and its exports fail until the restore is repeated or the limit is set.
- **Test:** `backups::overwriting_restore_ignores_the_limit_that_it_replaces`.
