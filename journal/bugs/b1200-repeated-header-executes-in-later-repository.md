# B1200: a header that its key field had answered was executed in a later repository

- **Status:** fixed. The fix of B1170 caused it, and no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** A commit or merge with both keys got 200, because an earlier request had committed with its field and with another header, without one, or at cluster version 7. Its duplicate then committed in the next repository of the name.
- **Cause:** A later repository accepted only a receipt with the request's header, and the 200 had stored nothing for that header.
- **Fix:** Such a repetition stores a mark for its header, and a receipt counts if its repository has that mark. While the name is free, it stores a rejection beside the catalog entry.
- **Cost:** One mark per new header of a committed field. Without the disk space for it, the answer is 504. After a 200 while the name was free, a later repository answers 422 ([B1202](b1202-header-has-two-outcomes-by-its-key-field.md)).
- **Tests:** `former_owners::header_keeps_the_result_that_its_key_field_has_selected`.
