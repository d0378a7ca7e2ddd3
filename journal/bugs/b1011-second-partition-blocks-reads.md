# B1011: a second partition blocks the reads of a large repository

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** At 100,000 refs, the coordinator of a `PATCH` is cut off twice for 2.5 s. A read that starts a second after the healing takes 10 to 13 s. After one partition it takes under 2 s.
- **Cause:** The fix of [B246](b246-lost-accept-after-short-partition.md) restarts an attempt only once. The second lost message waits for the doubled timeout, which grows with the repository. By the code, the same holds for a partition that no maintenance pass observes, and for a purge of tombstones.
- **Options, none built:** Send the message of the current phase again when a peer's connection is replaced.
- **Tests:** `tests/known_bugs/admitted_0_8/second_partition_blocks_reads_of_large_repository.py`.
