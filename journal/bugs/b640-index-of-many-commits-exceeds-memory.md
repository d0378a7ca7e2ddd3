# B640: the index of very many commits blocked the changes with an older base

- **Status:** fixed. No release has it.
- **Finder:** a model, while it fixed the memory of commits with many paths.
- **Symptom:** With `memory_budget=256MiB`, a branch gained 120,000 commits that changed 28 files each. A change with an older base then got 422 for that budget.
- **Cause:** Each path of each commit was charged as a new key of the index, with 64 bytes. A further commit under an existing key takes at most 8.
- **Fix:** The index charges a key once.
- **Rejected options, none measured:** An index without paths beyond some size makes each of those commits a candidate for each change.
- **Remaining limit:** The index grows by up to 0.8 KiB per commit since the base, and by 64 bytes per distinct path. A base that is too old for the budget still gets 422. A build that waits for memory does not notice its timeout of 15 s, and waits for 30 s.
- **Tests:** `merge::limits::charges_an_indexed_path_once_for_all_commits_that_change_it`.
