# B767: a restore recreates deleted repositories

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** A restore of a directory exits with 0, and has the deleted and purged repositories, and a renamed one under both names.
- **Cause:** An export records nothing for a name that has lost its repository.
- **Options, none built:** An export of all repositories of an owner writes a marker for each such name, which a restore of the directory obeys.
- **Tests:** `tests/known_bugs/run B767`.
