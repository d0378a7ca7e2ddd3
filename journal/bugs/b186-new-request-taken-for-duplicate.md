# B186: a new keyed commit got 200 and did not move its ref

- **Finder:** an independent tester (a model).
- **Symptom:** 200 with the oid of an equal commit that another request had made, and that the ref once had, if the ref has 32 receipts.
- **Cause:** After the archive, the history was searched for a commit with the same content. It does not show which request made a change.
- **Fix:** The search is removed. Only a receipt identifies a duplicate.
- **Cost:** For 24 hours after an upgrade from before 0.4.0, an older keyed commit with 32 later ones can commit again, even if the history has it.
- **Test:** `evicted_receipts::commits_a_new_request_although_its_ref_had_an_equal_commit`.
