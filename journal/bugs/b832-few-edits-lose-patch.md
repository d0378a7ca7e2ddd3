# B832: two added lines in a long file had no patch

- **Status:** fixed before any release.
- **Finder:** an independent tester (a model).
- **Symptom:** A new first and last line in a file of 70,000 lines got `patch_omitted: too_large`. 0.7.0 returns the patch in 0.1 s.
- **Cause:** The limit for [B481](b481-patch-outlasts-request.md) counted only the lines between the first and the last difference, but the work is that times the number of edits.
- **Fix:** Above the limit, a greedy search without any table tests for at most 64 edits, and such a file gets its patch.
- **Cost:** Up to 130 passes over such a file. With more edits it still has no patch.
- **Tests:** `refquorum-git`, `patches::builds_the_patch_of_a_few_distant_edits_in_many_lines`.
