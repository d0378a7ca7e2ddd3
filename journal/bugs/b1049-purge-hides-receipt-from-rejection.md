# B1049: a duplicate of a committed write was rejected beside a purge

- **Status:** fixed. No release has the final rejections that it broke.
- **Finder:** a model, through seed 3 of the simulation `sequences::name_duplicates`, whose schedule a merge had changed.
- **Symptom:** One attempt committed, and another got a final rejection.
- **Cause:** The rejected attempt confirmed the name, and then looked for the receipt in the replica's newest registers. A purge in between had removed them.
- **Fix:** The absence of a receipt counts only in registers that still have the repository's name. Otherwise the request starts again, and finds the archived receipt.
- **Tests:** `receipts::tests::reports_no_absent_receipt_after_a_purge`, and that simulation.
