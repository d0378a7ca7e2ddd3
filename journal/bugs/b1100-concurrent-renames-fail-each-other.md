# B1100: concurrent duplicates of a rename failed each other

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Two concurrent duplicates of a keyed rename to a former name both got 504 on a healthy cluster. No answer was wrong.
- **Cause:** The `fence_entry` of each attempt failed the swap of the other, and both repeated at once, 16 times.
- **Fix:** `Backoff` delays each attempt from the third on by a random multiple of the duration of the previous one. Renames, creations, forks, undeletions and purges use it, because they can fail another operation without taking effect. No safety rule has changed.
- **Cost:** Up to 2 s before each such attempt. An operation that uses all 16 attempts gets its refusal later.
- **Limit:** With a round trip of at least 30 ms between all nodes, up to 8 duplicates all succeeded, within 8.5 s. Of 16, between 3 and 12 got 504, after up to 32 s; without the backoff, 15 did, after up to 15 s. The rename took effect each time.
- **Tests:** `sequences::renames::concurrent_duplicates_of_a_rename_to_a_former_name_all_succeed`.
