# B451: a refused keyed purge had purged repositories

- **Finder:** an independent tester (a model).
- **Symptom:** Beside a loop of `PATCH` requests, a purge answered `Refquorum-Attempt: refused`, and the deleted repositories of the name were gone.
- **Cause:** The purge forgot its earlier swaps whenever it started again.
- **Fix:** One flag outlasts the restarts. After the first swap, every error is an unknown outcome. So is a failure while a repetition completes the erasure.
- **Cost:** None.
- **Test:** `catalog::receipts::tests::purge_that_starts_again_after_an_effect_has_an_unknown_outcome`.
