# B762: a failed export hides the backup of a renamed repository

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** A repository is renamed, and another takes its name. The next export writes the new one, and fails for the renamed one. A restore omits that, and `prune-exports --keep 0s` deletes its only backup.
- **Cause:** A generation supersedes one of another id without a check that this id has an export under its new name.
- **Options, none built:** Export the renamed repository first, which needs a rule for swapped names. Or record the superseded id and its new name in the manifest, for the restore and the pruning to check.
- **Tests:** `tests/known_bugs/run B762`.
