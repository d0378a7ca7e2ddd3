# B158: a restore did not resume at the size limit, and changed one default branch

- **Finder:** an independent tester (a model).
- **Symptom:** After an interruption behind the last push, each repetition asked for `--overwrite`. The default branch `refs/heads/refs/heads/main` became `main`.
- **Cause:** An interrupted restore looked like a repository whose limit had been removed. The restore sent the short name, from which the cluster strips `refs/heads/`.
- **Fix:** An empty repository first gets a limit of 2^63 - 1, which a repetition may replace. Imports and restores send the full name.
- **Failed attempt:** The first fix also marked an existing repository whose export is empty, and so replaced its removed limit. An independent reviewer (a model)
  found that (`repeated_restore_keeps_the_removed_limit_of_an_empty_repository`).
- **Cost:** One more request for each repository with a limit. The restore of an empty export that stops directly after the creation still needs `--overwrite`.
- **Test:** `backups::interrupted_restore_resumes_with_the_limit_and_an_ambiguous_default_branch`.
