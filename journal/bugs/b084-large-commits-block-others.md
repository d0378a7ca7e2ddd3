# B84: Large JSON commits blocked those of other repositories

- **Finder:** an independent tester (a model).
- **Symptom:** 16 commits of 100,000 files each took a minute of CPU time, and commits to other repositories got 503.
- **Cause:** Each change without a mode searched its directory, and all repositories shared one queue.
- **Fix:** The builder takes the old mode from the entry that it replaces. Commit creation has a quota per repository, as reads do.
- **Cost:** None. A started build still runs to its end after its client has left, but in linear time.
- **Tests:** `request_resources::rewrites_a_large_directory_without_modes`.
