# B1190: a revocation can end an unrelated token

- **Status:** open. It grants no access.
- **Finder:** a developer (a model), as a cost of [the deadlines of revocations](../revocation-deadlines.md).
- **Symptom:** Two tokens with the same second of expiry and the same deadline can have one id, so the revocation of either ends both. At 10,000 tokens a second, that concerns one revocation in 10^8.
- **Cause:** The deadline leaves 40 random bits of the id, and the id is all that a revocation stores.
- **Test:** The expected failure is `token_id::tests::gives_distinct_ids_to_tokens_with_one_expiry_time`, which generates 6 million ids from a fixed seed.
