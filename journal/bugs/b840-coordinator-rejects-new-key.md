# B840: one coordinator with the earlier key rejected a valid token as revoked

- **Status:** fixed. The fix of [B496](b496-catalog-write-outlives-replaced-key.md) caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** After the replacement of the key file on six of eight nodes, a reloaded node without a seat in the group answered a revocation, a node command and a creation with 401 "the token has been revoked".
- **Cause:** Its nearest coordinator lacked the new key, and its rejection ended the request.
- **Fix:** The called node checks the credential again and tries the next coordinator. Each coordinator still checks the key and the revocations before its proposal.
- **Cost:** Up to four more peer requests for a token whose revocation the called node lacks. If no reachable coordinator has the key, the message still names a revocation.
- **Tests:** `replica_host::revocation::tests::skips_the_coordinators_that_lack_the_key`.
