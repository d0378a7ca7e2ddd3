# B1281: a push from a mirror clone lands a stored ref

- **Status:** open. Release 0.7.0 has it for a token that may not write `refs/land/`. For one that may and has a `land` pattern, it comes from the fix of [B414](b414-stored-land-ref.md).
- **Finder:** an independent tester (a model).
- **Symptom:** A mirror clone has a stored `refs/land/main`. Its unchanged push exits with 0, and has landed that commit on `main`.
- **Cause:** The push advertisement omits the stored ref or lists an alias, so Git sends its creation. That request equals the landing of the stored commit.
- **Option, not built:** Reject a landing without the option `method` whose source is the value of the stored ref. That needs a confirmed read of that ref in each landing, and rejects the plain push of a commit that was stored by mistake.
- **Test:** `tests/known_bugs/run B1281`.
