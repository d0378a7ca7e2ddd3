# B120: Concurrent requests exceeded `max_stored_size` and a scope's limit

- **Finder:** an independent tester (a model).
- **Symptom:** Five pushes through five nodes stored four times the limit. A scope passed its limit by up to 14%.
- **Cause:** Each coordinator checked only its own replica, which lacks the updates in flight and may lag.
- **Fix:** One [mechanism](../docs/protocol.md#quotas) for both limits: an allowance per node far below the limit, and otherwise a reservation that counts
  the pending updates of all seats. A pack is reserved after its validation and before it is stored, so a rejected one leaves nothing.
- **Rejected:** `refs/.lock` for large packs, which would serialize transfers that outlast its timeout. A replicated register of reservations, which needs an expiry
  for stopped nodes. Rejecting five allowances early, as `max_refs_size` does, which would lower the documented limits.
- **Left:** A node that does not answer counts as idle, so an update that it commits after a pause or in a partial partition can still exceed the limit.
- **Cost:** One new peer request. An update above 1/64 of its limit or in the last 5/64, and one per 1/64 of growth on a node, waits for a round trip to the
  farthest seat and a barrier; for up to 2 s if a seat has just failed. A small pack that needs a reservation is validated twice.
- **Tests:** `repository::push::limit_tests` and `admission::quota::tests` in `refquorum-cluster`.
