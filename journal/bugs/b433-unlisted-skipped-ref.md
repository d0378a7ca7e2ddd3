# B433: `--skip-invalid-refs` did not list a ref that Git had dropped

- **Finder:** an independent tester (a model).
- **Symptom:** An import of a bundle with `refs/tags/v1..2` had no `omissions`.
- **Cause:** The invalid names came from the clone, which lacked that ref.
- **Fix:** They include those of the source's listing.
- **Rejected options, none measured:** The listing alone misses a ref that is created before the clone.
- **Cost:** None.
- **Tests:** `transfer_states::import_lists_a_ref_that_git_does_not_clone`.
