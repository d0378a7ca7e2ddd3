# B761: a repeated import undid a deletion and an erasure

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After a complete import, a client deleted a branch, and an erasure removed its secret. The repetition of the import exited with 0, and restored both. So did a restore.
- **Cause:** Any subset of the source's refs counted as an interrupted import, also without `transfer_state`.
- **Fix:** For a finished repository that has had refs, an import or restore without `--overwrite` runs the check of `--fast-forward` on the refs that it would create.
- **Cost:** One read of the history per created ref. A restore of a deleted branch needs `--overwrite`. So does one into a repository whose checkpoint proves nothing.
- **Tests:** `transfer::repeated_import_undoes_a_deletion_only_with_overwrite`. `restore_that_may_not_add_a_setting_changes_all_refs_or_none` now omits its tags instead of deleting them.
