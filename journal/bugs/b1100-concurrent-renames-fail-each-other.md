# B1100: concurrent duplicates of a rename failed each other

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Two concurrent duplicates of a keyed rename to a former name both got 504 on a healthy cluster. No answer was wrong.
- **Cause:** The `fence_entry` of each attempt failed the swap of the other, and both repeated at once, 16 times.
- **Fix:** `Backoff` delays each attempt from the third on by a random multiple of the duration of the previous one. Renames, creations, forks, undeletions and purges use it, because they can fail another operation without taking effect. No safety rule has changed.
- **Cost:** Up to 2 s before each such attempt. An operation that uses all 16 attempts gets its refusal later.
- **Tests:** `sequences::renames::concurrent_duplicates_of_a_rename_to_a_former_name_all_succeed`.
