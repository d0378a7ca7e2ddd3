# B666: a committed ref of a resent push is reported as rejected

- **Status:** open. Release 0.7.0 has it too; the fix of B456 misses it.
- **Finder:** an independent tester (a model).
- **Symptom:** Git prints `remote rejected` for a ref that its first attempt has committed.
- **Cause:** From the code: `check_stale_push` examines only the first stale command, and no other rejection starts that check.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
