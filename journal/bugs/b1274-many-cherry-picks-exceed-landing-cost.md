# B1274: many cherry-picked commits of a large file exceed `max_landing_cost`

- **Status:** open, without an attempt. Release 0.7.0 lands them.
- **Finder:** an independent reviewer (a model).
- **Symptom:** The branch has added a line to a file, and has cherry-picked the source's commits of that file. A rebase gets 422 for 200 commits in 5,000 lines. For 20 commits in 45,000 lines, a squash does too. Without the added line, a rebase gets it for 40 commits in 45,000 lines.
- **Cause:** The checks for undone edits merge the whole file several times for each commit that has a copy.
- **Workaround:** Rebase the source on the client.
- **Expected failure:** `merge::limits::rebases_many_cherry_picked_commits_of_a_large_file` in `refquorum-git`.
