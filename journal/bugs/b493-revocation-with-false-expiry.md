# B493: a revocation by id with a false expiry was undone

- **Finder:** an independent tester (a model).
- **Symptom:** `{"id", "expires_at": 0}` got 204. After the next revocation of any token, the first one worked again.
- **Cause:** The request's `expires_at` took precedence over the expiry in the id, so the next sweep pruned the entry.
- **Fix:** `expires_at` beside one id is ignored, and in a list it can only lengthen an entry. The log and the list of version 6 also raise each entry to the expiry in its id, which covers stored entries and those from a node of 0.7.0. An entry that is already pruned is gone, so the changelog asks to repeat such revocations.
- **Not covered:** An id from before 0.5.0 has no expiry. In a list, which a restore sends, its `expires_at` is still trusted.
- **Cost:** A single id from before 0.5.0 stays in the log permanently.
- **Tests:** `revocation::revocation_by_id_lasts_whatever_its_expiry_says`; `refquorum-membership`, `keeps_an_entry_that_was_stored_with_a_false_expiry`.
