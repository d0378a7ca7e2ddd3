# B1201: the duplicate of a rejected request blocks its key field in a later repository

- **Status:** open. It is the remainder of B1170, and no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** A request with both keys is rejected, and repeated in a later repository. There, an equal request with the same field gets 422, with a new header or without one. It has no effect, and a new field avoids it.
- **Cause:** `finalize_rejection` marks both digests, because an attempt searches only for the mark of its field.
- **Option, not built:** Every attempt searches for both marks, and an inherited rejection marks only the header. That changes a safety rule whose simulation has no request with both keys.
- **Script:** `catalog_0_8/rejected_duplicate_blocks_key_field_in_later_repository`.
