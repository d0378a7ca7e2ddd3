# B975: a landing restored an edit that the branch had undone before a rename

- **Status:** fixed.
- **Finder:** a model, while it fixed B850.
- **Symptom:** The branch made an edit as a part of a larger commit, undid it, and renamed the file. A source with that edit landed instead of getting a conflict.
- **Cause:** The check compared only the commits that had changed the file's last path.
- **Fix:** It follows the file back through each commit that has renamed it, and also from the source's path to the result's.
- **Cost:** That of B850.
- **Tests:** `merge::landed_commits::rejects_an_edit_that_the_branch_has_made_and_undone_under_any_name_of_its_file` and `rejects_an_edit_that_the_branch_has_undone_before_a_rename_in_two_commits`.
