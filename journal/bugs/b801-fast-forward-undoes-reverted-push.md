# B801: `import --fast-forward` undoes pushes that returned the refs to the checkpoint (open)

- **Status:** open, and not attempted.
- **Finder:** an independent tester (a model), against the fix of [B429](b429-fast-forward-undoes-pushes.md).
- **Symptom:** After an import, a client pushes a commit and a branch to the source and to the repository, and then resets and deletes them only in the repository. A repeated import fails for `retention`, and then restores both with exit code 0.
- **Cause:** The checkpoint has a checksum of the values, which the reset and the deletion restore. Each successful run also renews the checkpoint, so the source may gain the commit only afterwards.
- **Options, none measured:** A checksum that includes the versions of the refs would cover the reset before the next successful run, but no listing has versions, and the register of a deleted ref is vacuumed.
- **Expected failure:** `backups_0_8/fast_forward_undoes_reverted_push_after_retention`.
