# B177: revocations by id filled the list permanently

- **Finder:** an independent tester (a model).
- **Symptom:** After 50,000 uses of `token revoke --id`, every revocation got 422, also under a new key.
- **Cause:** An id did not show its token's expiry, so its entry was never pruned.
- **Fix:** A new id has 64 random bits, the expiry time and a 32-bit marker. Entries without an expiry have their own limit, so a list that they have filled accepts others again.
  A full list prunes its expired entries without the margin of an hour; `pruned_until` keeps those tokens invalid.
- **Cost:** The list can have 100,000 entries. One old id in 2^32 has the marker by chance, and its revocation without `expires_at` gets a random expiry.
- **Tests:** `restored_revocations::revocation_by_id_has_the_expiry_of_its_token`, `full_list_rejects_only_while_its_tokens_are_unexpired` in `refquorum-membership`.
