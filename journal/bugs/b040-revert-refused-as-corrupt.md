# B40: A revert was refused as corrupt

- **Finder:** an independent tester (a model).
- **Symptom:** The push of a `git revert` failed on every retry with "stored object is corrupt".
- **Cause:** The pack had X as a delta on Y, and the store Y as a delta on X. Validation took the base of the stored Y from the pack, and saw a cycle.
- **Fix:** The base of a stored delta comes only from the store (`EntrySource::find_base_for_entry`).
- **Rejected attempts:** Preferring the store for every base works too, but exceeded the lookup bound of an existing test.
- **Cost:** None.
- **Tests:** `stored_objects::accepts_a_delta_whose_stored_base_is_a_delta_on_its_result` in `refquorum-git`.
