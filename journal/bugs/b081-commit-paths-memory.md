# B81: A JSON commit took 500 times its size in memory

- **Finder:** an independent tester (a model).
- **Symptom:** 6,000 paths of 256 components grew a node by 1.5 GB with a budget of 256 MiB.
- **Cause:** The builder allocated an uncharged map node for each directory.
- **Fix:** Each changed name and directory is charged to the memory budget.
- **Cost:** A request whose paths need more than 3/4 of the budget is rejected.
- **Tests:** `memory_budget::charges_the_directories_of_a_commit_request` in `refquorum-git`.
