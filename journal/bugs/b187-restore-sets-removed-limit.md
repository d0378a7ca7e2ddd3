# B187: a restore without `--overwrite` set a removed size limit

- **Finder:** an independent tester (a model).
- **Symptom:** A restore that recreated a deleted branch also set the exported limit, and later commits got 422.
- **Cause:** Any restore that had added a ref could set an absent limit.
- **Fix:** Only the temporary limit of an unfinished restore is replaced without `--overwrite`. Otherwise the refs are restored, and the command fails with the remedy.
- **Cost:** None.
- **Test:** `backups::restore_of_a_deleted_branch_keeps_the_removed_limit`.
- **Found by a reviewer (a model):** a repository without refs still got the temporary limit. Now only one with the branch `restore-in-progress` does, so a restore of a limit into an empty repository that the operator has created needs `--overwrite`.
