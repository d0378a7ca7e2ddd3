# B1005: a revoked token stores a ref name

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** A node is cut off during the revocation of a scoped token that it has just served. A push through it after the 204 is rejected, but the logs of all five replicas have its ref name. [The protocol](../../docs/protocol.md#endorsements) promises that no replica stores any part of it.
- **Cause:** The node sends the transaction without a barrier, and withdraws it after the objections. Its settlement writes a tombstone of the first name.
- **Options, none built:** Skip the settlement once three seats have objected, because no replica can then count three endorsements.
- **Tests:** `tests/known_bugs/admitted_0_8/revoked_token_stores_ref_name.py`.
