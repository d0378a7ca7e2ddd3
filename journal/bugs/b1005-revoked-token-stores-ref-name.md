# B1005: a revoked token stores a ref name

- **Status:** open. One attempt was unsafe.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** A node is cut off during the revocation of a scoped token that it has just served. A push through it after the 204 is rejected, but the logs of all five replicas have its ref name. [The protocol](../../docs/protocol.md#endorsements) promises that no replica stores any part of it.
- **Cause:** The node sends the transaction without a barrier, and withdraws it after the objections. Its settlement writes a tombstone of the first name.
- **Failed attempt:** `withdraw_after_objection` skipped the settlement once three seats had objected. The protocol's simulation found an update that took effect after it was reported as superseded, in 1 of about 60,000 schedules, so its fixed seeds do not reveal this. An objection concerns one delivery: a seat objected, and then endorsed a second copy of the message.
- **Options, none built:**
  - An objection that binds its seat, and proves that it has endorsed no earlier copy. That must survive a restart, and does not help while two seats object and a third is down.
  - A settlement over the root, which is the only other register that a creation reads. That would fail every concurrent update of the repository.
  - A barrier before each update, which costs a small push a third round trip.
- **Tests:** `tests/known_bugs/admitted_0_8/revoked_token_stores_ref_name.py`.
