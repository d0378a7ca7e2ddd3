# B1170: a new header with an old key field got the result of an earlier repository

- **Status:** fixed. It is the remainder of B1070, and no release has it.
- **Finder:** an independent reader (a model).
- **Symptom:** In a repository that was created again, an equal commit or merge with the same `idempotency_key` and a new `Idempotency-Key` got the earlier 200 and had no effect, or got the earlier rejection.
- **Cause:** The header made the request search the earlier owners, but its only digest was that of the field.
- **Fix:** The receipt also has the digest of the header, and a rejection stores a mark for both. A later repository accepts only a receipt or a mark with the request's header. Within one repository, and for a result while the name is free, the field decides.
- **Rejected option:** The digest of the header alone would let a client with a new header for each attempt commit twice in one repository.
- **Cost:** 17 bytes in the receipt of such a request, and a second mark for its rejection. The duplicate of a rejected request marks its field in the later repository too, so a request with that field and a new header is then rejected there ([B1201](b1201-rejected-duplicate-blocks-key-field.md)).
- **Tests:** `former_owners::later_repository_executes_an_equal_key_field_with_a_new_header`.
