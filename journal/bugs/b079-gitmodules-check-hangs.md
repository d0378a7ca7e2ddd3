# B79: The check of `.gitmodules` hung a worker

- **Finder:** an independent tester (a model).
- **Symptom:** A push of 16 KB occupied an asynchronous worker for tens of minutes.
- **Cause:** The submodule name was scanned again for each setting. Also, a cached `.gitmodules` or `.gitattributes` did not count towards the size that moves a validation to a blocking thread.
- **Fix:** The name is checked once per section, and each such file counts. So does each comparison with a cached tree, which had the same gap.
- **Cost:** None.
- **Tests:** `stored_objects::checks_gitmodules_in_linear_time`, `counts_each_comparison_with_a_cached_tree_as_inflated` and `counts_cached_special_files_as_inflated` in `refquorum-git`.
