# B172: a revoked token resolved a divergence

- **Finder:** a model that read the fix of B59.
- **Symptom:** in a repository with 80,000 refs, a resolution took effect after the revocation of its token had been acknowledged.
- **Cause:** the token was checked only on arrival, before the kept node copied and compared the replicas.
- **Fix:** the request carries the token's id. The kept node asks a majority of the system group for it directly before each attempt to store the resolution. One that has passed this check continues, like a proposed write.
- **Cost:** one barrier per attempt, and a field in a peer request.
- **Test:** `history_comparison::tests::resolves_no_divergence_for_a_revoked_token`.
