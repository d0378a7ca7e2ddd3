# B429: `import --fast-forward` undid a reset and a deletion

- **Finder:** an independent tester (a model).
- **Symptom:** A repeated import brought back a removed commit and a deleted branch.
- **Cause:** It compared only the current values.
- **Fix:** It reads the history of each ref that it would change, and fails if that ref was deleted, or has had a value that reaches a commit that the update adds, or that the source lacks. After a purge of the history, it changes no ref. A push that has left the history after `retention` is not detected.
- **Failed attempt at that remainder:** After `retention`, a deleted ref equals one that never existed, and a reset branch equals an idle one, in all that the API reports. No rule of the client can therefore refuse only the former. Committer dates prove nothing for a new ref at an old commit. A sound rule needs a new durable record in the cluster, such as whether the repository has ever had a deletion or a forced update.
- **Rejected options, none measured:** Refusing every ref whose history is incomplete would end each mirror after `retention`. A record of the last imported values would double the refs.
- **Cost:** One request for each changed ref and 250 of its changes. A repository that has had an erasure needs `git push`. So does, for `retention`, a branch whose forced update has removed a commit that the source lacks.
- **Tests:** `transfer::fast_forward_undoes_no_reset_deletion_or_erasure` and `fast_forward_restores_no_ancestor_of_a_removed_commit`.
