# B1070: the key field disabled the protection of the header

- **Status:** fixed. The fix of B1040 caused it.
- **Finder:** an independent tester (a model).
- **Symptom:** A commit with both `Idempotency-Key` and `idempotency_key` committed again in a later repository of the name.
- **Cause:** The presence of the field bound the request to one repository.
- **Fix:** The absence of the header does.
- **Remainder:** [B1170](b1170-new-header-with-old-key-field.md).
- **Tests:** `former_owners::header_covers_a_later_repository_also_beside_the_key_field`.
