# B1121: commits of over 32 entries exceeded `max_landing_cost`

- **Status:** fixed. No release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** 200 commits of the branch and 20 of the source each changed one distinct line in each of 40 files. Each method got a final 422.
- **Cause:** The index has no line hashes for a directory beyond 32 changed entries, so each pair of commits read each common file.
- **Fix:** The summaries of [B1120](b1120-similar-records-exceed-landing-cost.md), whose limits apply.
- **Rejected:** Line hashes in the index for these commits. They omit the lines whose counts a commit leaves unchanged, so they could exclude a commit that the comparison matches.
- **Test:** `merge::limits::lands_across_wide_commits_of_the_same_large_file`.
