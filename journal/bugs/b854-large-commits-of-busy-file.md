# B854: an edit of a file with many large commits exceeded the work limit

- **Status:** fixed. The fix of B411 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** An edit of 400 lines got 422 for `max_landing_cost`, also when repeated, after 2,000 commits had each replaced 300 other lines of that file.
- **Cause:** A commit with more than 1,024 line hashes has only its paths in the index, so the landing merged the edit with each such commit.
- **Fix:** A merge result has each pair of consecutive lines that its edit adds. `EditFilter` searches a commit's version for up to 16 of those pairs, and only a version with all of them is merged.
- **Rejected options, none measured:** An index of all hashes trades the work limit for the memory budget. A sample of them misses a commit that has made a part of the edit.
- **Cost:** Each such commit still costs one read of the file and of the edit's version. An edit without a new pair, such as a further blank line beside two others, is merged with each candidate, and now twice (B972).
- **Tests:** `merge::limits::rebases_a_large_edit_across_commits_whose_lines_exceed_the_index`. With a temporary assertion in 30,000 random merges, the filter applied to 11,008 sides of a clean file merge, and excluded no result.
