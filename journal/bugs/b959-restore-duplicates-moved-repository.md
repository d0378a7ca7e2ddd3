# B959: a restore duplicates a repository that has moved between owners

- **Status:** fixed, except for [B1211](b1211-restore-duplicates-repository-after-move-back.md). It was a remainder of [B767](b767-restore-recreates-deleted-repositories.md).
- **Finder:** an independent tester (a model), with random sequences of renames, deletions and exports.
- **Symptom:** Each owner has its own export run into one directory. If the former owner's run came first after the move, a restore created the repository under both names, until that run was repeated.
- **Cause:** A run updates only the tombstones of its selection.
- **Fix:** A restore omits a generation whose tombstone has a `new_name`, if it restores a later generation of the same id, and [one under that name](b1212-restore-omits-last-state-beside-third-name.md).
- **Limit:** A former owner without any run since the move is restored as its last run has found it. Equal ids alone do not show the later name: after a move back, the run finds the older generation `unchanged`, and writes nothing.
- **Cost:** If there is such a tombstone, the restore reads each selected manifest once more.
- **Test:** `former_names::restore_omits_the_former_name_of_a_repository_that_a_later_run_has_exported`.
