# B191: a keyed commit from before 0.4.0 committed again

- **Status:** it no longer commits again. The duplicate gets 504 instead of its result, which no replica has.
- **Finder:** a model, as a remainder of [B9](b009-evicted-receipts.md).
- **Symptom:** 201 for a duplicate within 24 hours, if the first commit preceded the upgrade to 0.4.0 and its ref has 32 later keyed commits.
- **Cause:** Those releases did not archive an evicted receipt, so no replica has the request any more.
- **Fix:** A full register of such a release shows that receipts may be lost. Until its oldest one expires, a keyed commit to that ref whose parent is older than that receipt has an unknown outcome and no effect. A commit on the result of a known keyed commit is exempt, so that clients with fixed dates continue. The first write of such a register keeps a copy under its hashed name.
- **Failed attempt:** Searching the ref's history for an equal commit. It missed one that the history had dropped, and took new requests for duplicates, so it [was removed](b186-new-request-taken-for-duplicate.md).
- **Cost:** For at most 24 hours, a new keyed commit that recreates or resets such a ref to an old parent needs to be sent without a key. Registers of 0.4.0 look the same, although they have an archive.
- **Limit:** From the code: a duplicate still commits if its parent was dated in the future, or a later keyed commit has made that parent again, or if an upgraded node has already written the register without the copy.
- **Rejected options, not built:** Refusing every keyed commit without a receipt closes the first two cases, but stops each busy ref for 24 hours after the upgrade, and returns no result either. A required intermediate release only moves those 24 hours to a release without any protection.
- **Tests:** `receipts::tests::refuses_a_commit_whose_receipt_an_earlier_release_may_have_discarded`.
