# B103: a damaged duplicate in a pack was never repaired

- **Finder:** an independent tester (a model).
- **Symptom:** the repository was no longer packed.
- **Cause:** the rewrite waited for a young copy, which the repair did not store because the oldest entry was intact.
- **Fix:** the rewrite uses the oldest entry.
- **Cost:** none.
- **Test:** `damaged_objects::rewrites_a_pack_whose_damaged_object_has_an_intact_older_copy`.
