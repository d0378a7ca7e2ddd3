# B1211: a restore duplicates a repository that has moved back without a change

- **Status:** open. It is a remainder of [B959](b959-restore-duplicates-moved-repository.md).
- **Finder:** an independent tester (a model).
- **Symptom:** Each owner has its own export run. A repository moves to another owner, only that owner's run follows, and it moves back. A restore creates it under both names, however often both runs are repeated, until the repository changes. Nothing is lost.
- **Cause:** That of [B1210](b1210-restore-selects-earlier-state-after-move-back.md): the generation under the current name stays the older one.
- **Test:** The expected failure is `backups_0_8/restore_duplicates_repository_after_move_back`.
