# B120: Concurrent requests exceed `max_stored_size` and a scope's limit (open)

- **Status:** open, after two failed attempts.
- **Finder:** an independent tester (a model).
- **Symptom:** Five pushes through five nodes store four times the limit. A scope passes its limit by up to 14%.
- **Cause:** Each coordinator checks only its own replica, which lacks the updates in flight and may lag.
- **First attempt:** Each node had an allowance of 1/64 of a limit, and any other update asked all seats for their pending sizes. It passed the script, but failed in a
  partial partition. An independent reviewer (a model) showed that a paused far replica stalled pushes near the limit for a second, and that pushes which could never fit blocked those that did.
- **Second attempt:** A reservation was stored on a majority and read from a majority. It passed those cases. Another reviewer (a model) showed that a stored pack counted twice until its
  push ended, so that pushes which fit were refused, and that lost pooled connections refused small pushes.
- **Why both were undone:** They made valid pushes wait or fail, which is worse than the excess. Neither helped a replica that was down: it lacks the retained objects of the values that it missed, and admits more than the others.
- **For another attempt:** Sending reservations on the frame connection, and omitting those whose objects the measuring replica has, passed the last two cases in one run each. That version was not reviewed.
- **Since [B439](b439-reservation-counted-twice.md):** One coordinator rejects only for indexed bytes, and waits for its other reservations. That rule would remove the false rejections of the second attempt, but it has not been extended to the peers.
- **Rejected, not built:** Taking the largest `stored_bytes` of a majority would cover a replica that has missed a value. A peer may already count the streamed pack, or garbage that the others have collected, so it would reject pushes that fit.
- **Not tried:** `refs/.lock` for large packs would serialize transfers that outlast its timeout. Rejecting five allowances early, as `max_refs_size` does, would lower the documented limits.
- **Expected failure:** `limits/concurrent_requests_exceed_limits` and `limits/returned_replica_exceeds_stored_size`.
