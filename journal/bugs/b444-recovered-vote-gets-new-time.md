# B444: a collection with a retention kept an older change

- **Finder:** an independent tester (a model).
- **Symptom:** All nodes were killed directly after a reset. 20 s later, a collection with a retention of 5 s got 200 and kept it.
- **Cause:** Only votes were left. The next read proposed the transaction again with the present time, so its entry was not dated before the retention.
- **Fix:** A recovered transaction keeps the time of its vote. Cluster version 6 deletes by that time, and still takes the present.
- **Rejected options:** Reading the votes in the collection misses a recovery by any earlier read. Settling all votes at each start dates them after the downtime.
- **Cost:** A write with an unknown outcome that commits late shows the time of its request. A purge waits for its age or is refused.
- **Tests:** `sequences::retention::truncation_covers_an_old_change_of_which_a_crash_has_left_only_votes`.
