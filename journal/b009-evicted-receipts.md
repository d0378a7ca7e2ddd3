# B9: a duplicate committed again after 32 keyed commits

- **Finder:** an independent tester (a model).
- **Symptom:** 201 for a duplicate, or 409 from a node that had been down.
- **Cause:** The register of a ref kept 32 receipts, and the fallback searched the local history.
- **Fix:** The transaction that evicts a receipt writes it to `refs/.receipts/REF:DIGEST`. A lookup reads both registers from one snapshot, and the swap of the ref's register still serializes duplicates.
- **Not chosen:** An unbounded list in one register is rewritten by every commit.
- **Cost:** Beyond 32 per ref, each keyed commit takes one register for 24 hours, which counts against `max_refs_size` and `max_scope_percent`. At a limit, keyed commits get 422. Receipts that were evicted before the upgrade are gone.
- **Test:** `outcomes::answers_every_duplicate_after_many_keyed_commits_and_a_deletion`.
