# B452: a keyed deletion that got 404 later deleted a new repository

- **Status:** fixed for catalog requests, ref transactions and commits, except for the limit below.
- **Finder:** an independent tester (a model).
- **Symptom:** The first attempt waited in a paused node, and its repetition got 404. After the creation of the name, the first attempt deleted it.
- **Cause:** A rejection left no receipt.
- **Fix:** A rejected attempt writes a proposal to the register of its receipt, is evaluated again, and replaces the proposal by the rejection. An attempt that may take effect deletes a proposal first. `catalog/rejections.rs` has the argument. A rename reads the register again after the write of its new entry, because an absent entry is a value that repeats.
- **Rejected options:** One write of the rejection misses an attempt that has already read the register. A rewrite of the root would fail that attempt, but changes `settings_version`, so rejected conditional changes would fail each other.
- **Failed attempt:** With three reads between the entry and the root of every rename, five duplicates failed each other for 90 s.
- **Cost:** Two swaps and one more evaluation per rejected keyed request, and a register for 24 hours or until the next keyed request of the name. One more read per keyed rename to a name without an entry. Cluster version 8.
- **Fix for ref transactions and commits:** A rejected attempt stores a mark in the archive of receipts of a majority, and every attempt searches for it after its snapshot. `repository/rejected_keys.rs` has the argument. It costs every such request one round trip, while it has the turn of its ref, and a rejected one a durable round trip and a barrier. A rejection other than a conflict also rewrites the register of the receipts. A seat copy requests one more range per repository.
- **Limit:** The rejection of a merge, and the 403, 404 or `limit_exceeded` of a ref write, is not final, and no rejection of a ref write binds a [later repository of the name](b810-rejection-ends-with-repository.md). A merge needs the same search in each batch, which was not tried. The others have no repository, or prevent the rewrite of the register. Only a keyed request of the same name deletes an expired rejection of a catalog request, so that of a name which is never used again stays, and a listing of the repositories reads it.
- **Rejected options for ref writes:** With a receipt of the rejection in the register of the ref, each loser of a race would write that register and fail the transaction of the next winner. A register per rejection would fill `max_refs_size`.
- **Simulation:** `sequences::catalog_duplicates` fails without the final rejection, with one write of it, without the deletion of a proposal, and without the publication of a receipt. It does not reach the second read of a rename, which the suspended rename below tests. `sequences::ref_duplicates` fails without the search for a mark. It does not need the rewrite of the register, which `rejected_keys::tests` covers.
- **Tests:** `rejected_keys::*`; `idempotency::rejection_of_a_catalog_request_is_final_for_its_key`; in `catalog::receipts::tests`, `suspended_rename_has_no_effect_after_the_rejection_of_a_duplicate` and `result_replaces_the_proposal_of_an_interrupted_rejection`.
