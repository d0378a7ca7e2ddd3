# B959: a restore duplicates a repository that has moved between owners

- **Status:** open, without an attempt. It is a remainder of [B767](b767-restore-recreates-deleted-repositories.md).
- **Finder:** an independent tester (a model), with random sequences of renames, deletions and exports.
- **Symptom:** Each owner has its own export run into one directory. If the former owner's run comes first, a restore creates the moved repository under both names, until that run is repeated. Nothing is lost.
- **Cause:** A run updates only the tombstones of its selection.
- **Option, not built:** The restore could omit a newest generation whose tombstone has a `new_name` with a later generation of the same id.
- **Test:** The expected failure is `backups_0_8/restore_duplicates_repository_moved_between_owners`.
