# B1151: a landing restores a reverted hunk of a larger edit

- **Status:** open, without an attempt. Release 0.7.0 has it too, and the result equals that of `git rebase`.
- **Finder:** a model, as a limit of [B974](b974-unrecognized-edits-without-record.md).
- **Symptom:** The branch adds a line and reverts that. One commit of the source adds the same line, and another one elsewhere in the file. The landing restores the first.
- **Cause:** The unit of the comparison is a commit's whole edit of a file at the same position. Beside a changed line, that edit must also add or remove a line that only one of its versions has ([B1035](b1035-reverted-edit-restored-beside-deletion.md)).
- **Idea:** Compare single hunks. Each change would then conflict if it needs an import that the branch has added and removed since its base.
- **Expected failure:** `merge::cherry_picks::rejects_an_edit_of_which_the_branch_has_made_and_undone_one_hunk` in `refquorum-git`.
