# B1275: a landing across many large edits of its file is refused

- **Status:** partly fixed. Release 0.7.0 lands the case below in 0.2 s.
- **Finder:** an independent reviewer (a model).
- **Symptom:** 100 commits of the branch each change 1,500 of 10,000 lines, and 20 commits of the source change other lines of that file. The landing takes seconds. With more commits it gets 503 after 15 s, or 422.
- **Cause:** Such an edit has neither line hashes in the index nor a [summary](b1120-similar-records-exceed-landing-cost.md), so each pair of commits reads the file, through its chain of deltas. The fix of [B1035](b1035-reverted-edit-restored-beside-deletion.md) had added a second read, which doubled the CPU time from 6 s to 12 s.
- **Fix:** The filters of one pair share that read. No test covers this part.
- **Remainder:** The cost is still the product of both sides' commits and the size of the file.
- **Workaround:** Rebase the source on the client.
- **Expected failure:** `merge::limits::lands_across_commits_that_each_change_over_1000_lines_of_the_same_file` in `refquorum-git`.
