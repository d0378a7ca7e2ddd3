# B914: a queued clone got its pack after its token's revocation

- **Status:** fixed. The fix of B489 caused it for the clone queue. In release 0.7.0, only a fetch that waited over 5 s for another reason had it.
- **Finder:** an independent tester (a model).
- **Symptom:** A depth-1 clone that had only got keepalives received the whole pack 11.8 s after the revocation's 204.
- **Cause:** The last check of a token precedes the start of the response, which keepalives start after 5 s.
- **Fix:** Every fetch checks its token again when its first output is ready. A failure after the keepalives is an `ERR` packet.
- **Cost:** A fetch whose token expires during such a wait now fails too.
- **Tests:** `clone_keepalives::sends_no_pack_to_a_token_that_is_revoked_in_the_queue`.
