# B853: an import into an unfinished or empty repository undoes a deletion

- **Status:** fixed, with its remainder [B953](b953-import-into-emptied-repository.md). It was a remainder of B761.
- **Finder:** an independent tester (a model).
- **Symptom:** An import or restore without `--overwrite` created a ref that a client had deleted, if an earlier transfer had failed, or if the repository had neither refs nor a checkpoint.
- **Cause:** The check of the history was skipped in those states.
- **Fix:** It runs for every existing repository. The register versions make it unnecessary if no ref was written twice, or if the import only creates refs and none was deleted ([B1041](b1041-first-import-cannot-resume.md)). A transfer into an existing repository records a checkpoint before its mark, so that it can resume within `retention`.
- **Cost:** The other resumptions, and an import into an empty repository whose settings have changed twice, read one history per created ref. After `retention` or a purge of the history, such a resumption needs `--overwrite`.
- **Tests:** `transfer::import_into_an_unfinished_or_empty_repository_undoes_no_deletion` and `import_resumes_and_fills_an_unused_repository_after_retention`.
