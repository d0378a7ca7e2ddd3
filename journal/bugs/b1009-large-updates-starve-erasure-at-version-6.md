# B1009: large updates starve an erasure at cluster version 6

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** Beside three clients that send large transactions without pause, an erasure through a distant node gets 503 after 32 attempts.
- **Cause:** At version 6, the transaction of a horizon rewrites `refs/.lock`, so each change of the lock makes it stale. See [the write types](../write-types.md).
- **Options, none built:** Take the lock like a large update. `cluster upgrade` ends the bug.
- **Tests:** `tests/known_bugs/admitted_0_8/large_updates_starve_erasure_at_version_6.py`.
