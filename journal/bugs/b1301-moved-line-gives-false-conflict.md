# B1301: a moved line gives a squash a false conflict

- **Status:** open, without an attempt. It comes from the fix of [B1270](b1270-equal-line-elsewhere-hides-revert.md).
- **Finder:** an independent tester (a model).
- **Symptom:** Both sides add one line, and that line or the one before it moves afterwards. A squash or a merge gets 409, and release 0.7.0 lands it.
- **Cause:** `has_distinct_lines` takes a different preceding line for the absence of the edit.
- **Why that fix stays:** In 600 histories with moved lines it adds 7 false conflicts, and turns 4 wrong trees into conflicts.
- **Test:** `tests/known_bugs/run B1301`.
