# B474: the answer to a conflict had 480 MB

- **Finder:** an independent tester (a model).
- **Symptom:** 100 conflicts below 200 long directory names gave responses outside the budget.
- **Cause:** Only the number of paths was limited.
- **Fix:** The list has at most 32 KiB while it is built, and a path at most 4,096 bytes.
- **Cost:** A longer path is truncated.
- **Tests:** `refquorum-git`, `merge::limits::bounds_the_size_of_the_conflicting_paths`.
