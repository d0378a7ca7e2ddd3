# B1122: a landing exceeded `max_landing_cost` although the sides had no common file

- **Status:** fixed. No release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** In a directory of 2,000 files, 500 commits of the branch each edited 35 files, and 50 of the source each edited one other file. Each method got a final 422.
- **Cause:** The index counts a directory as replaced beyond 32 changed entries, so each pair of commits read that tree again.
- **Fix:** When the index returns such a commit, the hashes of up to 1,024 of its changed entries are computed and cached. It is compared only if one of them matches.
- **Limit:** A directory beyond 1,024 changed entries is still read for each pair.
- **Cost:** One more comparison of trees and up to 4 KiB of charged memory for each such commit.
- **Test:** `merge::limits::lands_across_wide_commits_of_other_files_in_a_large_directory`.
