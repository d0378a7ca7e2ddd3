# B1031: an edit of a lock file exceeded `max_landing_cost` after equal edits of other entries

- **Status:** fixed. No release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** 300 commits of the branch each added one dependency to another package of a lock file with 7,200 lines. One commit that added it to a further package got a final 422.
- **Cause:** The filter of B854 ignores positions, so each of those commits passed it. The fixes of B972 to B974 had raised the merges for each from one to five.
- **Fix:** A version is excluded if it has the old lines of the edit's first hunk, between the same two unique lines.
- **Limits:** The filter needs a unique line on each side of the hunk.
- **Test:** `merge::landed_commits::lands_an_edit_whose_lines_many_commits_of_the_branch_have_added_at_other_positions`.
