# B662: a cherry-picked commit undid a revert, or was applied twice

- **Status:** fixed. The fix of B410 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** A source had a cherry-pick of a commit that another agent had landed. Beside repeated lines, its rebase applied the edit again.
- **Cause:** The index omitted the author line and message of a commit with a record, although that record names only one of the equal commits.
- **Fix:** The index has them for each commit with one parent.
- **Cost:** One more index entry per landed commit. Landed commits count toward the 16 that may share an author line and a message.
- **Tests:** `merge::landed_commits::restores_no_reverted_commit_through_a_cherry_pick_of_it`.
