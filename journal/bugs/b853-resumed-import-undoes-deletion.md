# B853: an import into an unfinished or empty repository undoes a deletion

- **Status:** open. It is a remainder of B761.
- **Finder:** an independent tester (a model).
- **Symptom:** An import or restore without `--overwrite` creates a ref that a client has deleted, if an earlier transfer has failed, or if the repository has neither refs nor a checkpoint.
- **Cause:** `may_have_deleted_refs` skips the check of the history in those states.
- **Failed attempts:** None was made. The check reads one history per created ref, which would apply to each resumption and each first import into an empty repository. The checkpoint does not describe a partial transfer, so a resumption after `retention` would fail.
- **Workaround:** Delete the ref in the source too.
- **Tests:** The expected failures of this id in `tests/known_bugs/bugs.toml`.
