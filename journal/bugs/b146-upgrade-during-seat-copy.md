# B146: an upgrade during a seat copy left the replica without its history

- **Finder:** an independent tester (a model).
- **Symptom:** After the loss of the two other holders, a retained value was gone.
- **Cause:** Version 0.1.0 copied the registers before the history, and the merge after the upgrade skipped repositories with equal digests.
- **Fix:** That of B28: data of an earlier release has no recorded seat, so its first merge imports the history of every repository.
- **Failed attempts:** None.
- **Cost:** That of B28.
- **Tests:** `refquorum-cluster`, `membership::tests::copies_the_history_of_equal_replicas_into_the_data_of_an_earlier_release`.
