# B1045: a duplicate got 422 if its name had another object format

- **Status:** fixed from cluster version 8 on. Release 0.7.0 has it.
- **Finder:** an independent tester (a model).
- **Symptom:** The duplicate of a committed keyed write was rejected for its SHA-1 oids once the name had a SHA-256 repository. Such a rejection was not final either: a later SHA-1 repository executed the request.
- **Cause:** The routes parsed the oids before `run_keyed_write` searched the earlier owners.
- **Fix:** That rejection is the result of the attempt in `run_keyed_write`.
- **Cost:** A keyed request with an invalid oid, `method` or `message` stores a mark, like any other rejected one.
- **Tests:** `former_owners::keyed_write_keeps_its_outcome_in_a_repository_with_another_object_format`.
