# B1007: `repo verify` printed `consistent` beside a stalled disk

- **Status:** fixed.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** The command exited with 0, which means that all five replicas vote, while `cluster status` showed one as `stalled`. That replica had not synced the latest commit.
- **Cause:** `InspectReplica` in `crates/cluster/src/repository/inspection.rs` reported `Voting` by the seat alone, and the digest of the refs in memory.
- **Fix:** A node that has reported a stall fails that request, so its replica is `unreachable` and the result is `degraded`.
- **Limits:** A stall is detected after 3 s, and only with a pending sync or read. A stalled node of an earlier release still reports `voting`.
- **Tests:** `node_health::verification_fails_beside_a_stalled_disk`.
