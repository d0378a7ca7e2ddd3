# B39: purged entries of a lagging peer were listed

Found by an independent tester (a model).

- **Symptom.** After a partition, purged changes were listed until the cut-off replica had caught up.
- **Cause.** Each replica filtered its page by its own horizon only.
- **Fix.** A listing reads the horizon from a majority, and filters the merged pages by the newest horizon among that and theirs.
- **Cost.** A listing takes one more barrier.
- **Test.** `history_purges::history_omits_the_purged_entries_of_a_lagging_peer`.
