# B13: one name led to two repositories after a recovery

- **Finder:** an independent tester (a model).
- **Symptom:** A running node served a repository whose catalog entry the recovery had lost, beside a new repository of that name. Both acknowledged writes.
- **Cause:** A cached entry is trusted while its root validates it, and a recovery can lose an entry without changing that root.
- **Fix:** Each cached entry has the epoch of the latest recovery of any group from before it was read, and is used only under that epoch.
- **Failed attempts:** None.
- **Cost:** One more load of the membership view per request, and an empty name cache after a recovery. Not measured.
- **Tests:** `refquorum-cluster-simulation`, `sequences::recovery::recovery_invalidates_the_cached_names_of_a_running_node`.
