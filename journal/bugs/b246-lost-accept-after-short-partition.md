# B246: a large repository was unreadable for 15 s after a partition of 2 s

- **Finder:** an independent tester (a model). Version 0.5.0 fails too.
- **Symptom:** After a partition of 2 s during a `PATCH`, reads blocked for 14 to 15 s at 300,000 refs, and for up to 55 s at 1,000,000. No answer was wrong.
- **Cause:** The partition was too short for the fix of [B220](b220-root-write-without-majority.md) to end the proposal. Its lost Accept was repeated only at the attempt timeout, which grows with the repository, and readers left the vote to its responsive coordinator.
- **Fix:** The maintenance pass that finds the majority responsive again restarts the attempt, and counts that as a timeout. It does so only if no attempt of the proposal has timed out, so a flapping majority causes at most one restart. No safety rule changes.
- **Result:** The slowest read after seven such partitions at 300,000 refs took 2.0 s.
- **Cost:** One unnecessary attempt if the majority was only paused. As after any timeout, the size allowance of the later attempts doubles.
- **Remaining, by the code:** The attempt timeout still applies after a second partition during one proposal, and is then the doubled one. It also applies after a partition that no pass observes, and to a proposal without a caller, such as a purge.
- **Tests:** `repeats_a_lost_accept_of_a_large_write_when_the_majority_returns` and `restarts_a_large_write_only_once_for_a_flapping_majority` in `crates/simulation/tests/exclusive_writes.rs`.
