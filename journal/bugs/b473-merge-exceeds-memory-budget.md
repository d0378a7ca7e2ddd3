# B473: one dry run exceeded the memory budget

- **Finder:** an independent tester (a model).
- **Symptom:** With 50,000 added files in each of 200 nested directories, three replicas in turn grew by three times the budget.
- **Cause:** Each level of the recursion held its changed entries, but only the largest directory was charged.
- **Fix:** The merge, the search for renames and the rewrite of trees charge the sum of their open directories.
- **Cost:** None measured.
- **Tests:** `refquorum-git`, `merge::limits::charges_the_entries_of_all_open_directories`.
