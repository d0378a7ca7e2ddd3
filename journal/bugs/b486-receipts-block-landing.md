# B486: the receipts of scoped tokens blocked all landings

- **Finder:** an independent tester (a model).
- **Symptom:** Once receipts had reached 3/4 of `max_refs_size`, an admin's landing got 422.
- **Cause:** The register of a branch's landings was subject to the limit of all receipts.
- **Fix:** Like a ref, that register is subject only to `max_refs_size` and to the scope of its own token.
- **Rejected options, none measured:** A fixed reserve can be used up by the landings of other branches just as well.
- **Cost:** Those registers can use the last quarter of `max_refs_size`.
- **Tests:** `refquorum-cluster`, `landing::tests::lands_although_other_receipts_have_reached_their_limit`.
