# B730: `--related-refs revert` misses a push if missed pushes have restored a ref's value

- **Status:** partly fixed.
- **Finder:** an independent tester (a model), as the limit of [B446](b446-reversion-splits-missed-push.md).
- **Symptom:** The sources of a recovery have caught up over pushes that changed a ref and returned it to its value. The recovery succeeds, and leaves a part of one of those pushes.
- **Cause:** The ref's last entry has its current value, so it looks like the entry of the push that wrote that value. An entry has neither the id nor the version of its transaction.
- **Fix:** If the versions of an undone value leave room for two more transactions, they count as a gap, and the entry's transaction is identified by its time alone. The other refs of such pushes are then listed as not revertible.
- **Failed attempt:** Measuring that room from the ref's own entry made the refs of ordinary atomic pushes not revertible. The entries of the same time now give the version of the transaction.
- **Cost:** After a write of a directory or of an internal register has skipped versions, the report can list refs that no undone push has written, if their own history is missing too.
- **Open:** If the restored ref is readable, and a later missed push has replaced the unreadable value of the same push, nothing lists the restored ref.
- **Rejected option:** Counting every such readable ref as missed lists most refs of any repository with atomic pushes or a rename, also on sources that have missed nothing.
- **Possible fix:** A catch-up that changes a register's transaction but not its value stores a row, which needs a table with its own copy and expiry.
- **Tests:** `reverted_values::tests::lists_the_refs_of_missed_transactions_that_have_restored_an_unreadable_value`, and the expected failure `admitted_0_7/recovery_misses_push_that_restores_value`.
