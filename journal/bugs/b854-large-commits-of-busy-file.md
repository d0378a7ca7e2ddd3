# B854: an edit of a file with many large commits exceeds the work limit

- **Status:** open. The fix of B411 causes it, and that of B664 does not cover it; release 0.7.0 lands the change.
- **Finder:** an independent tester (a model).
- **Symptom:** An edit of 400 lines gets 422 for `max_landing_cost`, also when repeated, after 2,000 commits have each replaced 300 other lines of that file. With 100 lines each, it lands.
- **Cause:** From the code: a commit with more than 1,024 line hashes has only its paths in the index, so the landing merges the edit with each such commit.
- **Failed attempts:** None was made. That limit bounds the memory of the index.
- **Workaround:** Rebase on the client.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
