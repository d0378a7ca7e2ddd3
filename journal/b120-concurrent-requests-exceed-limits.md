# B120: Concurrent requests exceeded `max_stored_size` and a scope's limit

- **Finder:** an independent tester (a model).
- **Symptom:** Five pushes through five nodes stored four times the limit. A scope passed its limit by up to 14%.
- **Cause:** Each coordinator checked only its own replica, which lacks the updates in flight and may lag.
- **Fix:** One [mechanism](../docs/protocol.md#quotas) for both limits: an allowance per node far below the limit, and otherwise a reservation in the
  memory of a majority. A pack is reserved after its validation and before it is stored, so a rejected one leaves nothing.
- **Rejected:** `refs/.lock` for large packs, which would serialize transfers that outlast its timeout. Rejecting five allowances early, as `max_refs_size` does,
  which would lower the documented limits. The first fix asked every seat for its own pending updates. An independent reviewer (a model) showed that a paused far replica
  then stalled pushes for a second; it also failed in a partial partition. Updates that could never fit made reservations too, which blocked those that did.
- **Left:** A reservation expires if its coordinator is paused for 8 s. A node outside the majority may have admitted up to 1/64 of the limit before the revocation reaches it.
  A replica that was down lacks the retained objects of the values that it missed, so it admits more than the others would.
- **Cost:** One new peer request. An update above 1/64 of its limit or in the last 5/64, and one per 1/64 of growth on a node, takes three more round trips to the
  nearest majority. A small pack that needs a reservation is validated twice.
- **Tests:** `repository::push::limit_tests` and `admission::quota::tests` in `refquorum-cluster`.
