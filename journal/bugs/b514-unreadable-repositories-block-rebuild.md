# B514: many unreadable repositories blocked the rebuild of a group

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A replaced disk never voted in a group with over 1,024 repositories that no source can read. One damaged blob of a template with that many forks suffices.
- **Cause:** The seat copy failed at the 1,025th skipped repository, and started again.
- **Fix:** The bound is removed. A node does not vote for a skipped repository, so their number does not affect safety.
- **Cost:** About 15 bytes per skipped repository in the node's state, and in each of its responses to a seat copy. The node votes only after it has tried each of them four times.
- **Tests:** `copier::tests::skips_any_number_of_unreadable_repositories`.
