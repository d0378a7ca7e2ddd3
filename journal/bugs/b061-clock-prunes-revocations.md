# B61: one clock made revoked tokens valid

- **Finder:** an independent tester (a model).
- **Symptom:** A revocation through a node whose clock was ahead dropped other revocations everywhere.
- **Cause:** The list was pruned by the caller's clock.
- **Fix:** It is pruned by a time that three clocks have reached. The list keeps the latest expiry that it has pruned, and every token that expires by then counts as revoked, so no clock can revive one. A revocation by id without `expires_at` never ends.
- **Cost:** Three clocks that are far ahead end valid tokens early. Revocations that were already dropped must be repeated.
- **Test:** `token_validity::one_clock_ends_no_revocation`.
