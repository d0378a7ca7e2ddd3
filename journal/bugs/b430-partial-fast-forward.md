# B430: a failed `import --fast-forward` had moved some refs

- **Finder:** an independent tester (a model).
- **Symptom:** The second push of 5,000 refs was rejected, and the repository had no mark.
- **Cause:** The upload divided its pushes by refs.
- **Fix:** All refs change in one atomic push. If that is too large, staging refs first receive the objects. They are deleted after a failure too.
- **Rejected options, none measured:** A mark would stop the exports for as long as a concurrent push makes each repetition fail.
- **Cost:** The changed refs must fit `max_refs_per_push` and `max_transaction_size`.
- **Tests:** `transfer::fast_forward_that_exceeds_one_push_changes_all_refs_or_none`.
