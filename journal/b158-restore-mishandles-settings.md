# B158: a restore did not resume at the size limit, and changed one default branch

- **Finder:** an independent tester (a model).
- **Symptom:** After an interruption behind the last push, each repetition asked for `--overwrite`. The default branch `refs/heads/refs/heads/main` became `main`.
- **Cause:** An interrupted restore looked like a repository whose limit had been removed. The restore sent the short name, from which the cluster strips `refs/heads/`.
- **Fix:** An empty repository first gets a limit of 2^63 - 1, which a repetition may replace. Imports and restores send the full name.
- **Cost:** One more request for each repository with a limit.
- **Test:** `backups::interrupted_restore_resumes_with_the_limit_and_an_ambiguous_default_branch`.
