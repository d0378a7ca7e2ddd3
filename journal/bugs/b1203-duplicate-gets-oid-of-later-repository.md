# B1203: while the name was free, a duplicate got the oid of a later repository

- **Status:** fixed. The fix of B1170 caused it, and no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** Two repositories of one name had each committed an equal field under another header. After the deletion of the second, the duplicate of the first request got 200 with the oid of the second.
- **Cause:** `finalize_missing_repository` returned the newest receipt of the field.
- **Fix:** The receipt of the request's header takes precedence.
- **Tests:** `former_owners::header_keeps_the_result_that_its_key_field_has_selected`.
