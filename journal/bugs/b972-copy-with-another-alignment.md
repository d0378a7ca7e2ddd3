# B972: a cherry-pick was applied twice unless its author line and message selected the copy

- **Status:** fixed.
- **Finder:** a model, as a known gap of the fix of B662.
- **Symptom:** Beside repeated lines, a rebase applied the edit of a landed commit again. The cherry-pick had another message, or more than 16 commits shared its author line and message.
- **Cause:** A commit counted as similar only if the edit left its result unchanged, which depends on how a diff aligns repeated lines.
- **Fix:** It also counts if the edit turns its old version of the file into its new one.
- **Cost:** A second file merge for a candidate that lacks the edit and passes the filter of B854.
- **Tests:** `merge::landed_commits::recognizes_a_cherry_pick_with_another_message` and `recognizes_a_cherry_pick_among_many_commits_with_its_author_and_message`.
