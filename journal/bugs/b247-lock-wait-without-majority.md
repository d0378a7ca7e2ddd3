# B247: the wait for `refs/.lock` ignored the loss of the majority

- **Finder:** an independent tester (a model). Version 0.5.0 fails too.
- **Symptom:** A large ref transaction that waited for the lock of another node got 503 only 15.5 s after three nodes had paused. No answer was wrong.
- **Cause:** `Lock::write_nonce` checked the majority only after a failed update, which it tried once the lock had expired.
- **Fix:** The wait ends with a refusal after 400 consecutive polls, 10 ms apart, without a responsive majority. The transaction has not been proposed at that point.
- **Cost:** Like the holder of the lock since [B220](b220-root-write-without-majority.md), a waiting transaction no longer outlasts a loss of the majority of more than about 4 s.
- **Remainder:** [B1012](b1012-queued-large-transactions-refused-late.md).
- **Test:** `ends_the_wait_for_a_lock_after_the_loss_of_the_majority` in `crates/cluster/src/repository/push/large_updates.rs`.
