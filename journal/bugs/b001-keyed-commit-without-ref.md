# B1: a keyed commit to a disallowed name got 200

- **Finder:** an independent tester (a model).
- **Symptom:** 200 with an oid, but no ref.
- **Cause:** The receipt command joined the atomic update after the static checks had failed the ref, and committed alone.
- **Fix:** The internal commands join before the checks. A stored receipt of a disallowed name is ignored.
- **Cost:** None.
- **Test:** `outcomes::rejects_a_keyed_commit_to_a_disallowed_name`, `receipts::tests::ignores_a_stored_receipt_of_a_disallowed_name`.
