# B1007: `repo verify` prints `consistent` beside a stalled disk

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** The command exits with 0, which means that all five replicas vote, while `cluster status` shows one as `stalled`. That replica has not synced the latest commit.
- **Cause:** `InspectReplica` in `crates/cluster/src/repository/inspection.rs` reports `Voting` by the seat alone, and the digest of the refs in memory.
- **Options, none built:** Fail that request on a stalled node, so that the result is `degraded`.
- **Tests:** `tests/known_bugs/admitted_0_8/verification_ignores_stalled_disk.py`.
