# B1222: a rename by the source doubled the cost of a rebase

- **Status:** fixed. The fix of B1155 caused it, so no release has it.
- **Finder:** an independent reviewer (a model).
- **Symptom:** 300 commits of the branch and 10 of the source edited a lock file of 7,200 lines, which the source then renamed. A rebase got 422.
- **Cause:** The check of B1155 also searched for the commits before the rename, which the rebase had checked at the same path.
- **Fix:** It omits them, and the summaries of [B1120](b1120-similar-records-exceed-landing-cost.md) reduce the cost of the other searches.
- **Test:** `merge::limits::rebases_the_rename_of_a_file_with_equal_edits_of_other_records`, which covers these two changes together.
