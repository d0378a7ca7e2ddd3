# B1272: a rebase restores a deleted file without the edits of the branch

- **Status:** open, without an attempt. Release 0.7.0 has it too.
- **Finder:** an independent reviewer (a model).
- **Symptom:** The branch edits or renames a file, and then deletes it. The source deletes that file and reverts the deletion. A rebase results in the file of the base, without the edit or under its old name. A squash is a conflict. 17 of 1,500 random histories with a shared edit had this result.
- **Cause:** The source's deletion becomes empty and is skipped. Its revert then adds a file, which no check compares with the versions that the branch has deleted.
- **Expected failure:** `merge::cherry_picks::rejects_a_rebase_that_restores_a_deleted_file_without_the_edit_of_the_branch` in `refquorum-git`.
