# B764: after a recovery, an undeletion selects an older repository

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** Two deletions of a name are lost with their group, each before a surviving one. `repo undelete` then restored an older repository for 10 and 7 of 16 names.
- **Cause:** No record orders two deletions, so `find_insertion_index` guesses.
- **Options, none built:** Store a deletion counter of the name in each root record.
- **Tests:** `tests/known_bugs/run B764`.
