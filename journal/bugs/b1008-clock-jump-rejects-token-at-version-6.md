# B1008: a clock jump leaves valid tokens rejected at cluster version 6

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** All clocks are 5 hours ahead during a revocation. After their correction, a token that nobody has revoked gets 401. The revoked token stays rejected.
- **Cause:** The list of version 6 replaces its pruned entries by their latest expiry. This is [B271](b271-long-clock-jump-prunes-revocations.md), and a limit of [B448](b448-bugs-before-cluster-upgrade.md).
- **Options, none built:** Prune nothing at version 6, which would let the list reach its limit of 50,000 tokens. `cluster upgrade` prevents the bug.
- **Tests:** `tests/known_bugs/admitted_0_8/clock_jump_rejects_valid_token_at_version_6.py`.
