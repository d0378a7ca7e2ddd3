# B664: a large edit of a busy file exceeded the work limit

- **Status:** fixed. The fix of B411 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** An edit of 400 lines got 422 for `max_landing_cost` after 2,000 commits had changed that file.
- **Cause:** The limit of 1,024 line hashes, which bounds the index, also applied to the search. That then used only paths, and merged the edit with each commit of the file.
- **Fix:** The search keeps all of its hashes. B854 covers a commit of the branch with more than 1,024.
- **Cost:** Up to 4 MB of hashes during one search.
- **Tests:** `merge::limits::rebases_a_large_edit_of_a_file_that_the_branch_has_changed_often`.
