# B664: a large edit of a busy file exceeds the work limit

- **Status:** open. The fix of B411 causes it; release 0.7.0 lands the change.
- **Finder:** an independent tester (a model).
- **Symptom:** An edit of 400 lines gets 422 for `max_landing_cost` after 2,000 commits have changed that file.
- **Cause:** From the code: beyond 1,024 line hashes, the search for similar commits uses only paths, so it merges the edit with each commit of the file.
- **Workaround:** Rebase on the client.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
