# B2: a reused key with a stale `old_oid` got 200

- **Finder:** an independent tester (a model).
- **Symptom:** 200 with an earlier commit that the branch lacked.
- **Cause:** Without a receipt, the handler searched the branch for an equal commit, and compared neither the ref nor `old_oid`.
- **Fix:** Without a receipt, only a change of this ref from `old_oid` to an equal commit answers a duplicate (B9).
- **Not chosen:** Searching only if `old_oid` is the parent still accepts a request whose twin had `old_oid` null.
- **Cost:** A duplicate that is more than 24 hours late can get 409 where the search gave 200.
- **Test:** `outcomes::rejects_a_reused_key_with_a_stale_old_oid`.
