# B1120: equal edits of similar records exceeded `max_landing_cost`

- **Status:** fixed. No release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** In a file of 190 KB, 200 commits of the branch and 20 of the source each changed `true` to `false` in another record. Each method got a final 422.
- **Cause:** Such edits have equal line hashes, so each pair of commits was compared, and each comparison read and searched the file several times.
- **Fix:** The candidates are compared in topological order. From its second comparison on, an edit of the branch has a summary with its byte ranges and the hashes of its lines. If the version before it lacks a pair of lines that it does not add, or has a context that it does not touch, so does the version after it, which is then not read. The index selects the same candidates as before.
- **Limits:** Each pair of commits still reads their trees. A version is read if the previous candidate is not its parent version, as among the commits of merged side branches, or if its edit changes over about one line per 256 bytes of the file.
- **Cost:** Up to three more reads of the file, once per edit of the branch, and 8 MiB of charged memory per change.
- **Tests:** `merge::limits::lands_across_equal_edits_of_other_records`, and against lost matches `merge::cherry_picks::rejects_an_undone_edit_among_wide_commits_after_other_commits_of_the_source`.
