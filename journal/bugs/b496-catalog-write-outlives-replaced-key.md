# B496: a purge with a replaced key committed after every node had reloaded

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** At round trips of 400 ms, a purge erased its repository 5 s after the last node had dropped the key of its token.
- **Cause:** The swap of a catalog or system register, the last transaction of a fork and the resolution of a divergence checked only the revocations.
- **Fix:** The called node checks the whole credential before each swap, as it does before a ref update. The swap carries the fingerprint of the key, which the coordinator checks directly before the proposal.
- **Cost:** About 12 bytes per swap. An admin request of several steps can now stop at the expiry of its token, as at a revocation. A coordinator of 0.7.0 ignores the fingerprint, so there only the called node checks the key.
- **Tests:** `replica_host::revocation::tests::proposes_no_swap_after_the_removal_of_the_key`.
