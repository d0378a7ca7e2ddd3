# B63: a token was valid again after a rename back

- **Finder:** an independent tester (a model).
- **Symptom:** It read and wrote again.
- **Cause:** Only undeletions changed the key that binds a token to its repository.
- **Fix:** The catalog entry counts renames, and the key includes the count.
- **Cost:** One added field. Renames before the upgrade are not counted, so that current tokens stay valid; a token that such a rename back has revived lasts until its expiry or revocation.
- **Test:** `token_validity::token_stays_invalid_after_a_rename_back`.
