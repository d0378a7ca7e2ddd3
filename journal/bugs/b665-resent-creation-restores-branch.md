# B665: a resent creation restores a deleted branch

- **Status:** open. Release 0.7.0 has it too; the fix of B456 misses it.
- **Finder:** an independent tester (a model).
- **Symptom:** A push creates `topic/x`, its response is lost, another client deletes that branch and writes `topic`, and the resent push creates the branch again.
- **Cause:** From the code: the write of `topic` drops the tombstone, and `find_suspected_resend` trusts an empty local history, also on a replica that has missed those changes.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
