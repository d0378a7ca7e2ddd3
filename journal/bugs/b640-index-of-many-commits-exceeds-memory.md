# B640: the index of very many commits blocks the changes with an older base

- **Status:** open. Release 0.7.0 does not have it.
- **Finder:** a model, while it fixed the memory of commits with many paths.
- **Symptom:** With `memory_budget=256MiB`, a branch gains 120,000 commits that change 28 files each. A change with an older base then gets 422 for that budget. After 60,000 such commits, it lands.
- **Cause:** The cache of ancestors indexes the changed paths of each commit since the base, with up to 3 KiB per commit.
- **Workaround:** Rebase the change on the client.
- **Rejected options, none measured:** An index without paths beyond some size makes each of those commits a candidate for each change.
- **Related:** A build that waits for memory does not notice its timeout of 15 s, and the cache of its own branch may hold that memory. It then waits for 30 s.
- **Tests:** The expected failure `landing_0_8/index_of_many_commits_blocks_older_bases`.
