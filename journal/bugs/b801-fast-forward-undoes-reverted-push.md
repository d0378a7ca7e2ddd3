# B801: `import --fast-forward` undoes pushes that returned the refs to the checkpoint

- **Status:** fixed.
- **Finder:** an independent tester (a model), against the fix of [B429](b429-fast-forward-undoes-pushes.md).
- **Symptom:** After an import, a client pushed a commit and a branch to the source and to the repository, and then reset and deleted them only in the repository. A repeated import failed for `retention`, and then restored both with exit code 0.
- **Cause:** The checkpoint had a checksum of the values, which the reset and the deletion restore.
- **Fix:** The checksum also covers the version of the checkpoint's own write. That write covers all refs, so each later write of a ref, and each removal of a tombstone, has a higher version. `GET /REPO?write_versions=true` reports the highest one.
- **Limit:** Each successful run renews the checkpoint. A commit or ref that the source gains only after such a run counts as new, as documented, once its removal has left the history.
- **Cost:** Up to three more reads of all refs per import.
- **Test:** `transfer::fast_forward_undoes_no_expired_pushes_that_have_returned_to_the_checkpoint`.
