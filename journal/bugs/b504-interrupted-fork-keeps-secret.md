# B504: an interrupted fork kept an erased secret

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A restored disk kept the secret through the link of a fork without a name. After an erasure whose 504 named one node, all five kept it.
- **Cause:** Only the coordinator erased such forks, and only after the erasure of the source had succeeded everywhere. They have no erasure count from which a replica could learn of it.
- **Fix:** Each node erases its interrupted forks of the same origin before it stores the source's count. The coordinator searches a majority for them after a failure too, because a replica can have the objects of a fork without its sources, and reports both failures.
- **Rejected option:** Raising the counts of those forks fails the forks in progress.
- **Cost:** Each node reads one register per repository of the group in an erasure, also in one that it completes later.
- **Tests:** `forks::tests::replica_that_has_missed_an_erasure_removes_the_objects_of_an_interrupted_fork` and `failed_erasure_removes_the_objects_of_an_interrupted_fork`.
