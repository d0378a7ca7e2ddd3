# B178: after a revocation, a replica with a slow disk failed catalog requests

- **Finder:** an independent tester (a model).
- **Symptom:** With eight nodes and 2 s per `fdatasync` on one, 8 of 168 creations through the others got 503 after a revocation.
- **Cause:** The slow node could not store the new list within 1 s. Its refusal of a token check or a swap was final, although other voters could answer.
- **Fix:** Both report that the replica lags, and the caller asks the next voter.
- **Cost:** Such a request takes 1 s longer per step. A push that the slow node itself coordinates can still be refused, if a revocation arrives during its upload.
- **Test:** `replica_host::revocation::tests::moves_on_from_a_coordinator_that_cannot_adopt_a_revocation` in `refquorum-cluster`.
