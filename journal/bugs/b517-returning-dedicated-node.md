# B517: a returning dedicated node copied its group again

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** It deleted its data in 18 of 28 returns.
- **Cause:** A node retained a group only while it was below its target, and a dedicated node has none.
- **Fix:** An active node also retains the groups that are dedicated to it, for at most `replacement_timeout`. No node retains a group that a dedication denies it.
- **Cost:** None.
- **Tests:** `sequences::seats::returning_dedicated_node_regains_its_seat_without_copying_objects`.
