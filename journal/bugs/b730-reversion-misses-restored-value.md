# B730: `--related-refs revert` missed a push if missed pushes had restored a ref's value

- **Status:** fixed. For a readable ref, the entries that release 0.7.0 has stored or copied keep the bug until they expire ([B966](b966-reversion-misses-restored-value-of-0-7.md)).
- **Finder:** an independent tester (a model), as the limit of [B446](b446-reversion-splits-missed-push.md).
- **Symptom:** The sources of a recovery have caught up over pushes that changed a ref and returned it to its value. The recovery succeeded, and left a part of one of those pushes.
- **Cause:** The ref's last entry has its current value, so it looked like the entry of the push that wrote that value. An entry had neither the id nor the version of its transaction.
- **Fix:** An entry stores the ids of the transactions that wrote its old and its new value. If the latter differs from the id in the register or in the next entry, the source has missed the write, and the ref is listed as not revertible.
  Without ids, the versions of an undone value count as a gap if they leave room for two more transactions.
- **Related fix:** A rename or a change of the settings raises the version of every ref. That version counted as the exact one of a missed push, so its refs were not listed.
- **Failed attempt:** Measuring the room from the ref's own entry made the refs of ordinary atomic pushes not revertible. The entries of the same time now give the version of the transaction.
- **Rejected options:** Counting every readable ref with such room as missed lists most refs of any repository with atomic pushes or a rename. A row for each catch-up needs a table with its own copy and expiry.
- **Cost:** About 35 bytes per history entry. If a source has missed a write of an unreadable ref, and the root was written later, the report also lists the refs whose history has expired.
- **Tests:** In `reverted_values::tests`, `lists_a_readable_ref_that_a_missed_and_undone_transaction_has_restored`, `lists_the_refs_of_a_missed_transaction_after_a_write_of_their_directory` and `lists_the_refs_of_missed_transactions_that_have_restored_an_unreadable_value`.
