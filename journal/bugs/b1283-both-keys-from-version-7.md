# B1283: a request with both keys from cluster version 7 commits again

- **Status:** open. Release 0.7.0 executes every duplicate in a later repository.
- **Finder:** an independent tester (a model).
- **Symptom:** A commit with the header and the field succeeds at cluster version 7. After the upgrade, its duplicate commits in the next repository of the name.
- **Cause:** A receipt of version 7 has no digest of the header, because a node of 0.7.0 could not update it. A later owner ignores a receipt that matches only the field.
- **Why it stays:** The receipt equals that of a request with only the field. To answer from it would give a new request 200 without an effect, which is [B1040](b1040-key-field-binds-later-repository.md). A refusal was not tried.
- **Test:** `tests/known_bugs/run B1283`.
