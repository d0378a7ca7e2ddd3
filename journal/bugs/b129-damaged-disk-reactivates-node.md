# B129: a replaced node with a damaged disk activated itself

- **Finder:** an independent tester (a model).
- **Symptom:** A replaced node became active again, and a removed one added itself again, when it started on its damaged disk.
- **Cause:** After the damaged files were moved aside, the empty directory registered as a new disk.
- **Fix:** A data directory with damaged files is no new disk.
- **Failed attempts:** None.
- **Cost:** A dead node that returns with a damaged disk needs `activate`, like one with an intact disk. A node that is not in the map joins only without `damaged-TIME`.
- **Tests:** `refquorum-cluster-simulation`, `sequences::seats::replaced_or_removed_node_does_not_return_with_its_damaged_disk`.
