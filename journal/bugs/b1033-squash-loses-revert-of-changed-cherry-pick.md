# B1033: a squash lost the revert of a cherry-pick whose lines or path had changed too

- **Status:** fixed. Release 0.7.0 has it.
- **Finder:** an independent tester (a model).
- **Symptom:** The branch had a cherry-pick of a commit of the source. One side reverted that edit, and the other changed a line of it or renamed its file. A squash or a merge landed, and the result had the reverted lines.
- **Cause:** Git's merge base lacks an edit that both sides have made, so its revert equals no change. The checks of single files compare only whole edits at one path.
- **Fix:** The search for repeated edits returns those that the branch has made too, under any name. They are applied to the base, and a merge from that base must give the same tree. If one of them does not apply to the base, both sides must still have it. The check only turns results into conflicts.
- **Rejected:** A trial rebase, because each merge after a backport would have its conflicts (B913).
- **Cost:** If the sides share an edit: one more merge of trees, and at most two merges of files for each shared edit, or four if it does not apply. A source that has replaced all lines of an edit that the branch has made and reverted is a conflict, as for a rebase. Of 321 clean merges in the history of refquorum, 312 land instead of 313. The new conflict has two merge bases, and both sides have appended the same lines to a file after different ones.
- **Tests:** In `merge::cherry_picks`: `keeps_the_revert_of_a_cherry_pick_across_refinements_and_renames`, `keeps_the_revert_of_a_backport_that_squashes_two_commits`, `rejects_a_squash_that_would_restore_a_reverted_file_with_changed_lines` and `rejects_a_squash_that_refines_an_undone_edit_beside_a_deleted_line`.
