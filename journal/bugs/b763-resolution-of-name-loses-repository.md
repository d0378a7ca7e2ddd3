# B763: the resolution of a name leaves a repository without one

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** One side of a divergence of 0.1.0 renames a repository to a name that the other creates. After the operator keeps the second, no listing or undeletion reaches the first.
- **Cause:** `repair_names` runs only after a recovery.
- **Options, none built:** Call `repair_name` for the repository of each discarded entry, from a record that outlasts a crash.
- **Tests:** `tests/known_bugs/run B763`.
