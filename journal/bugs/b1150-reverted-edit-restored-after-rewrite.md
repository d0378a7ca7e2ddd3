# B1150: a landing restores a reverted edit after a rename that changes over half of the file

- **Status:** open, without an attempt. Release 0.7.0 has it too, and the result equals that of `git rebase`.
- **Finder:** a model, as a limit of [B974](b974-unrecognized-edits-without-record.md).
- **Symptom:** The branch adds a line and reverts that. The source renames the file in a commit that changes most of its content, and then adds the same line. The rebase lands.
- **Cause:** Files are related only by Git's similarity of 50%. For Git, the source deletes one file and edits another.
- **Idea:** Compare the edit with those of every file that the source has removed. An unrelated new file would then conflict for a common line.
- **Expected failure:** `merge::cherry_picks::rejects_an_undone_edit_after_a_rename_that_changes_most_lines` in `refquorum-git`.
