# B219: the API accepted an array as a body, and an invalid mode of a deletion

- **Finder:** an independent tester (a model).
- **Symptom:** `PATCH /REPO` with the body `[1]` set `max_stored_size` to 1. A deletion with `"mode": "zz"` was committed.
- **Cause:** Serde also reads a struct from an array of its fields. The mode was parsed only for a write.
- **Fix:** Both get 422.
- **Later:** The fix caused [B222](b222-deletion-with-directory-mode.md), and left out nested objects, which are [B230](b230-array-as-nested-object.md).
- **Cost:** None.
- **Tests:** `api::rejects_an_array_as_the_body`, `api::rejects_an_invalid_mode_of_a_deletion`.
