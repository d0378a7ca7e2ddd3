# B994: the repair of a shared segment stores each damaged object once per fork (open)

- **Finder:** an independent tester (a model).
- **Symptom:** After one damaged byte in a blob of 2 MiB that 21 repositories share, the node stores 44 MiB. A `repo gc` of each returns that to 2 MiB.
  Before the fix of [B993](b993-repair-copies-segment-per-fork.md), it stored 84 MiB, and 42 MiB after the collections.
- **Cause:** A repository links another's repair only once it has fetched each damaged object into its young tier. Only a collection removes those copies.
- **Options, none built:** Try the link before the fetch, or collect after it.
- **Test:** `tests/known_bugs/forks_0_8/repair_stores_damaged_object_per_fork.py`.
