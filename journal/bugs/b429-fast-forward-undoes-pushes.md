# B429: `import --fast-forward` undid a reset and a deletion

- **Finder:** an independent tester (a model).
- **Symptom:** A repeated import brought back a removed commit and a deleted branch.
- **Cause:** It compared only the current values.
- **Fix:** It reads the history of each ref that it would change, and fails if that ref was deleted, or has had a commit that the update adds. After an erasure, which purges the history, it changes no ref. A push that has left the history, after `retention` or a purge with a shorter one, is not detected.
- **Rejected options, none measured:** Refusing every ref whose history is incomplete would end each mirror after `retention`. A record of the last imported values would double the refs.
- **Cost:** One request for each changed ref and 250 of its changes. A repository that has had an erasure needs `git push`.
- **Tests:** `transfer::fast_forward_undoes_no_reset_deletion_or_erasure`.
