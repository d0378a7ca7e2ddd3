# B191: a keyed commit from before 0.4.0 commits again (given up)

- **Finder:** a model, as a remainder of [B9](b009-evicted-receipts.md).
- **Symptom:** 201 for a duplicate within 24 hours, if the first commit preceded the upgrade to 0.4.0 and its ref has 32 later keyed commits.
- **Cause:** Those releases did not archive an evicted receipt, so no replica has the request any more.
- **Failed attempt:** Searching the ref's history for an equal commit. It missed one that the history had dropped, and took new requests for duplicates, so it [was removed](b186-new-request-taken-for-duplicate.md).
- **Why no fix is possible:** Without the receipt, a duplicate cannot be told from a new request. Only refusing all keyed commits to such refs for 24 hours would prevent the second commit.
- **Test:** `tests/known_bugs/run B191`.
