# B11: a settled large transaction reported one ref too many

- **Finder:** an independent tester (a model).
- **Symptom:** `updated_ref_count` was 1001 for 1,000 refs.
- **Cause:** The proxying node counted the lock register.
- **Fix:** A settled claim reports only the names of refs.
- **Cost:** None.
- **Test:** `outcomes::counts_only_the_refs_of_a_settled_large_transaction`.
