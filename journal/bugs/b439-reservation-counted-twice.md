# B439: a push that fitted in `max_stored_size` was rejected

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** The second of two sequential pushes of 45 KB got a final rejection under a limit of 100 KB.
- **Cause:** A reservation lasts until the index has passed the end of its push, but the index may count the pack earlier. A reservation of a push that later failed also caused rejections.
- **Fix:** Only the indexed bytes justify a rejection. If the reservations decide, the push moves to a blocking thread, waits for them and for the index, and measures its pack again. After 5 s it gets a retryable refusal.
- **Cost:** Only near the limit: a barrier, and that wait.
- **Tests:** `refquorum-storage`, `space::rejects_no_pack_for_the_reservation_of_another`. The refusal after 5 s has none.
