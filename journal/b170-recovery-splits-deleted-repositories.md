# B170: a recovery splits the deleted repositories of a name (open)

- **Finder:** a model that read the fix of B26.
- **Symptom:** after a recovery, a purge of the name answers 204 and keeps the objects of an older deleted repository, which now has the name `NAME-recovered-HASH`.
- **Cause:** the recovery has lost a deletion in the middle of the chain of predecessors. The repair links the older part below a later deleted repository, and uses a substitute name if the only later one is live.
- **Not built:** linking it to the live repository. Its predecessor is in its entry and in its root, and a concurrent deletion copies one to the other, so both must change together.
- **Test:** the expected failure `recovery_splits_deleted_repositories`.
