# B1035: a landing restores a reverted edit if the source has deleted an adjacent block

- **Status:** open. Release 0.7.0 has it too, and the result equals that of `git rebase`.
- **Finder:** an independent tester (a model).
- **Symptom:** The branch adds a test and reverts it. The source deletes the adjacent test, and its next commit adds the same test. The rebase lands instead of getting a conflict.
- **Suspected cause:** The edit is compared with the branch's commit by a merge from the edit's own old version. The deletion makes that merge a conflict, which counts as an absent edit.
- **Script:** `tests/known_bugs/landing_0_8/landing_restores_reverted_edit_beside_deletion.py`.
