# B1210: after a move back and a further move, a restore selects an earlier state

- **Status:** open.
- **Finder:** an independent tester (a model).
- **Symptom:** Each owner has its own export run. A repository moves to a second owner, whose run finds a change. It moves back with the change reverted, and the first owner's run reports `unchanged`. After another move to the second owner, the first owner's run hides its generation. Until the second owner's next run, a restore returns the reverted change.
- **Cause:** `has_later_export` compares `completed_at`, which a run that finds a generation unchanged does not renew. The first owner's generation has no tombstone by then, because no run of that owner has found the name absent.
- **Option, not built:** A manifest could record the rename count of the repository, so that a move back causes a new generation. The API does not report that count.
- **Test:** The expected failure is `backups_0_8/restore_selects_earlier_state_after_move_back`.
