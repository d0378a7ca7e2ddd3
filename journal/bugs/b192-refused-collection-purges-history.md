# B192: a refused collection had purged the history

- **Finder:** an independent tester (a model).
- **Symptom:** `POST /gc` with `retention_seconds` 0 got 503 from a replica with a damaged object, but no node listed the earlier values any more.
- **Cause:** an error of the local collection kept its status, although the horizon was committed before it.
- **Fix:** every error after a purge is `outcome_unknown`, as in an erasure.
- **Cost:** none.
- **Test:** `reports_an_unknown_outcome_if_a_collection_fails_after_its_truncation`.
