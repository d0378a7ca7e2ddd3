# B1012: queued large transactions were refused 4 s apart

- **Status:** fixed.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** Four transactions that waited for the lock of a paused node got 503 about 5, 9, 13 and 13.5 s after their node was cut off. [The API](../../docs/api.md) states about 5 s.
- **Cause:** Each counted its own polls without a majority, and they poll one at a time. This was the remainder of [B247](b247-lock-wait-without-majority.md).
- **Fix:** A transaction that reaches the limit of polls leaves the time in the node's mutex of large updates. The next one, if it was already queued then, is refused at its first poll unless the majority has returned.
- **Rejected option, not built:** A count per repository outlasts the outage, and would refuse a later transaction at once during a short one.
- **Tests:** `refuses_queued_updates_together_after_the_loss_of_the_majority` in `crates/cluster/src/repository/update/large_updates.rs`.
