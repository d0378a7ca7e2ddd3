# B1044: a duplicate with the key field has different outcomes after a rename

- **Status:** open, without an attempt. Release 0.7.0 has it too.
- **Finder:** an independent tester (a model).
- **Symptom:** A commit is repeated under the repository's new name, and gets 200. After the deletion it gets 404, and a later repository of that name executes it.
- **Cause:** `search_owners` discards a receipt with the hash of another name, although the repository itself answers with it. The execution in a later repository is [deliberate](b1040-key-field-binds-later-repository.md).
- **Tests:** `tests/known_bugs/run B1044`.
