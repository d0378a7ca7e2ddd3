# B9: a duplicate committed again after 32 keyed commits

- **Finder:** an independent tester (a model).
- **Symptom:** 201 for a duplicate, or 409 from a node that had been down.
- **Cause:** The register of a ref keeps 32 receipts. The fallback ran only after a rejection, and searched the local history.
- **Fix:** If the register is full, the history of a majority is searched before the update, for a change from `old_oid` to an equal commit. The search is skipped if `old_oid` descends from the commit of a remaining receipt, since no evicted request can have named it. **Still open:** a duplicate is missed if the history has dropped its change (retention 0, or a collection with a shorter one) or has 25,000 later ones. If the request is stale, or `old_oid` is dated after the newest receipt, the search ends at the last fast-forward to `old_oid`, so that it is short on a busy ref. It then misses a duplicate from before an earlier one.
- **Failed attempt:** One register per evicted receipt is exact, but 400 keyed commits per second would reach `max_refs_size` within hours.
- **Cost:** A keyed commit after a reset or deletion of a ref with 32 receipts reads that ref's history.
- **Test:** `outcomes::answers_every_duplicate_after_many_keyed_commits_and_a_deletion`, `outcomes::keyed_commits_to_one_ref_use_a_bounded_size`.
- **Same mistake:** a keyed commit through a node whose clock was a day ahead expired the ref's other receipts. Receipts now use the cluster's time. Test: `outcomes::one_clock_expires_no_receipt`.
