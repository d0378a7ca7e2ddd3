# B429: `import --fast-forward` undid a reset and a deletion

- **Status:** fixed, and after `retention` from cluster version 8 on.
- **Finder:** an independent tester (a model).
- **Symptom:** A repeated import brought back a removed commit and a deleted branch.
- **Cause:** It compared only the current values.
- **Fix:** It reads the history of each ref that it would change, and fails if that ref was deleted, or has had a value that reaches a commit that the update adds, or that the source lacks. After an erasure, it changes no ref. [B800](b800-fast-forward-after-purge.md) covers other purges.
- **After `retention`:** A deleted ref then equals one that never existed, and a reset branch equals an idle one. From cluster version 8 on, each import and restore therefore records a checksum of its refs and the time in the root. A fast-forward changes refs only if they have that checksum, or the history reaches back to that time, or without a checkpoint to the creation.
- **Rejected options, none measured:** Refusing every ref whose history is incomplete would end each mirror after `retention`. A record of the last imported values would double the refs. A flag for any forced update would cost each push a check of its ancestry.
- **Limit:** The checkpoint follows each successful run. A ref or commit that the source gains only afterwards counts as new, even if a push had removed it from the repository more than `retention` ago. That is [B801](b801-fast-forward-undoes-reverted-push.md).
- **Cost:** One request for each changed ref and 250 of its changes, and one write of the root per run. A repository that has had an erasure needs `git push`. So does, for `retention`, a branch whose forced update has removed a commit that the source lacks. A mirror from before version 8 needs one import with `--overwrite` or without a change.
- **Tests:** `transfer::fast_forward_undoes_no_reset_deletion_or_erasure`, `fast_forward_restores_no_ancestor_of_a_removed_commit` and `fast_forward_undoes_no_push_that_has_left_the_history`.
