# B472: the merge of a 48 KB file aborted three replicas

- **Finder:** an independent tester (a model).
- **Symptom:** The landing replica overflowed its stack, and so did the next two.
- **Cause:** The histogram diff of `gix-imara-diff` recurses once per line in the worst case.
- **Fix:** A diff of more than 256 lines runs on a thread with 1 KiB of stack per line, which is charged to the budget. The other recursions of a merge have a depth of at most 256 path components, 16 merge bases or 64 wildcards.
- **Failover:** A change goes to no third replica after two have disconnected during it, so a landing during the loss of a site can have an unknown outcome. The test is `passes_a_change_to_no_third_replica_after_two_have_disconnected`. The rest is [B608](b608-fatal-request-ends-majority.md).
- **Rejected options, none measured:** A lower limit of the lines would reject lock files. The library has no limit of its depth.
- **Cost:** One thread per such diff.
- **Tests:** `refquorum-git`, `merge::limits::merges_a_file_whose_diff_recurses_once_per_line`.
