# B852: an import into an unfinished or empty repository undid an erasure

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After an import had failed, a client deleted a branch, and an erasure removed its secret. The next import restored both. So did a restore into a repository whose only branch was erased.
- **Cause:** The fix of B761 skipped its whole check for a repository with a `transfer_state`, and for one with neither refs nor a checkpoint.
- **Fix:** After an erasure, the creation of a ref needs `--overwrite` in every state.
- **Cost:** So does the resumption of a transfer during which an erasure ran.
- **Tests:** `transfer::import_into_an_unfinished_or_empty_repository_undoes_no_erasure`.
