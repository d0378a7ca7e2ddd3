# B1033: a squash loses the revert of a cherry-pick whose lines or path have changed too

- **Status:** open. Release 0.7.0 has it too.
- **Finder:** an independent tester (a model).
- **Symptom:** The branch has a cherry-pick of a commit of the source. One side reverts that edit, and the other changes a line of it or renames its file. A squash or a merge lands, and the result has the reverted lines. A rebase is a conflict, or applies the revert.
- **Cause:** The checks of single files compare only whole edits at one path. The trial rebase of [B1030](b1030-continued-squash-loses-revert-of-cherry-pick.md) runs only if a commit of the source has a record and its new commits are linear.
- **Idea, not attempted:** Run the trial rebase whenever a similar commit exists and only one side still has its edit. Without that condition, each merge after a backport would have the conflicts of a rebase (B913).
- **Script:** `tests/known_bugs/landing_0_8/squash_loses_revert_of_changed_cherry_pick.py`.
