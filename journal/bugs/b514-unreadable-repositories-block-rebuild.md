# B514: many unreadable repositories block the rebuild of a group

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** A replaced disk never votes in a group with over 1,024 repositories that no source can read.
- **Cause:** The seat copy fails at the 1,025th skipped repository, and starts again.
- **Options, none built:** Record the skipped ids without a bound.
- **Tests:** `tests/known_bugs/run B514`.
