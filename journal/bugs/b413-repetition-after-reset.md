# B413: a landing after a reset was acknowledged without an effect

- **Finder:** an independent tester (a model).
- **Symptom:** After a reset, a landing of the same source succeeded although the branch lacked it, also with another method or a false `old_oid`.
- **Cause:** Only the target and the source identified a request without a key, and a receipt was returned without a look at the branch.
- **Fix:** The receipt also has a hash of the method, the message and `old_oid`. An unkeyed repetition gets 422 unless the tip reaches its oid. Until cluster version 8, the first receipt of a source keeps the digest that 0.7.0 searches for.
- **Rejected options, none measured:** To land the change again would let a late retry undo the reset.
- **Cost:** The search for receipts has two digests per unkeyed change. A receipt of 0.7.0 matches all parameters until it expires.
- **Tests:** `integration`, `landing::treats_an_unkeyed_request_with_other_parameters_as_new` and `answers_a_repetition_after_a_reset_and_the_collection_of_its_source`.
