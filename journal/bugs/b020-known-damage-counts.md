# B20: an entry that was known to be damaged counted as a copy

- **Finder:** an independent tester (a model).
- **Symptom:** a damaged object of a rejected push displaced the intact copy of a later push and counted in its vote. It also blocked pushes and the purge of another repository.
- **Cause:** damage was known only in memory, and the repair ended without a change once a majority lacked the object.
- **Fix:** the index records damaged objects. `touch_objects` accepts no value of such a repository until a trace has shown that it reaches none. If no member has a copy, the repository is collected.
- **Rejected:** refusing all values without a trace. A lagging replica whose outdated ref reaches the object could then never catch up.
- **Cost:** disk format 4. A replica with a damaged object traces the closure of each new value, so it votes late or not at all for that repository until the repair.
- **Test:** `damaged_objects::damaged_object_of_a_rejected_push_never_counts_in_a_vote`, `nothing_that_reaches_a_damaged_object_counts_as_a_copy_until_the_repair`, `trace_accepts_only_the_objects_that_reach_no_damage`.
