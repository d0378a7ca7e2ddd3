# B1045: a duplicate gets 422 if its name now has another object format

- **Status:** open, without an attempt. Release 0.7.0 has it too.
- **Finder:** an independent tester (a model).
- **Symptom:** The duplicate of a committed keyed write is rejected for its SHA-1 oids once the name has a SHA-256 repository.
- **Cause:** The routes parse the oids before `run_keyed_write` searches the earlier owners.
- **Tests:** `tests/known_bugs/run B1045`.
