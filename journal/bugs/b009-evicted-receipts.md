# B9: a duplicate committed again after 32 keyed commits

- **Finder:** an independent tester (a model).
- **Symptom:** 201 for a duplicate, or 409 from a node that had been down.
- **Cause:** The register of a ref keeps 32 receipts. The fallback ran only after a rejection, and searched the local history.
- **Fix:** If the register is full, the history of a majority is searched before the update, for a change from `old_oid` to an equal commit. The search is skipped if `old_oid` descends from the commit of a remaining receipt, since no evicted request can have named it.
- **Second fix:** that search missed a duplicate if the history had dropped its change (retention 0, or a collection with a shorter one), had 25,000 later ones, or had a second fast-forward to `old_oid`. A replica that stores a full register now also writes its oldest receipt to the index. The three voters of the evicting transaction have stored that register, so a lookup on a majority finds the receipt, and a seat copy takes the receipts of all its sources. A request whose parent has been collected looks there too. The history is still searched afterwards, for keyed commits from before the upgrade, which keep the old limits.
- **Found by a reviewer (a model):** the archive scheduled a collection for its expiry, which postponed all earlier ones by 24 hours if `retention` was shorter. It now schedules none, so an idle repository can keep its last day of receipts. A reused key could also recreate `old_oid` within its second, which skipped the search after a reset. Only the newest receipt now skips it if the ref equals `old_oid`. That leaves a recreation after 32 keyed commits to the ref in one second, and a 409 instead of 200 if the ref has moved on.
- **Failed attempt:** One register per evicted receipt is exact, but 400 keyed commits per second would reach `max_refs_size` within hours.
- **Cost:** A keyed commit after a reset or deletion of a ref with 32 receipts asks a majority for the receipt, and reads that ref's history. Each keyed commit to a ref with 32 receipts writes two more keys, about 300 bytes before compression, which stay until the first collection after 24 hours. Two new state keys and two peer requests.
- **Test:** `outcomes::answers_every_duplicate_after_many_keyed_commits_and_a_deletion`, `outcomes::keyed_commits_to_one_ref_use_a_bounded_size`, `evicted_receipts::*`.
- **Same mistake:** a keyed commit through a node whose clock was a day ahead expired the ref's other receipts. Receipts now use the cluster's time. Test: `outcomes::one_clock_expires_no_receipt`.

## The remaining cases

- **Reproduced on 0.4.0:** 201 for a duplicate if a reused key has created its `old_oid` again, as the newest receipt, after 32 keyed commits in one second. A node's clock that steps back does the same at any rate.
- **Cause:** The search was skipped for the commit of the newest receipt, which was assumed to be new.
- **Fix:** Each receipt has the latest committer time of the parents of all keyed requests to its ref. Duplicates have one parent, so only a request with a later parent than every evicted one skips the archive. This replaces the test of ancestry.
- **Cost:** One added field, about 10 bytes per receipt. One round trip to a majority for a keyed commit whose parent is not later than that time: on a ref with over 32 keyed commits in a second, after a parent with a date in the future, and for a day after the ref's last receipt of 0.4.0.
- **Test:** `evicted_receipts::answers_a_duplicate_whose_old_oid_the_newest_receipt_has_created_again`.
- **Given up:** [B191](b191-keyed-commit-before-upgrade.md).
