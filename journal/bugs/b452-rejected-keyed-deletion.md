# B452: a keyed deletion that got 404 later deleted a new repository

- **Status:** fixed from cluster version 8 on.
- **Finder:** an independent tester (a model).
- **Symptom:** The first attempt waited in a paused node, and its repetition got 404. After the creation of the name, the first attempt deleted it.
- **Cause:** A rejection left no receipt.
- **Fix:** A rejected attempt writes a proposal to the register of its receipt, is evaluated again, and replaces the proposal by the rejection. An attempt that may take effect deletes a proposal first. `catalog/rejections.rs` has the argument. A rename reads the register again after the write of its new entry, because an absent entry is a value that repeats.
- **Rejected options:** One write of the rejection misses an attempt that has already read the register. A rewrite of the root would fail that attempt, but changes `settings_version`, so rejected conditional changes would fail each other.
- **Failed attempt:** With three reads between the entry and the root of every rename, five duplicates failed each other for 90 s.
- **Cost:** Two swaps and one more evaluation per rejected keyed request, and a register for 24 hours or until the next keyed request of the name. One more read per keyed rename to a name without an entry. Cluster version 8.
- **Fix for ref transactions and commits:** A rejected attempt stores a mark in the archive of receipts of a majority, and every attempt searches for it after its snapshot. `repository/rejected_keys.rs` has the argument. It costs every such request one round trip, while it has the turn of its ref, and a rejected one a durable round trip and a barrier. A rejection other than a conflict also rewrites the register of the receipts. A seat copy requests one more range per repository.
- **Fix for all other rejections of ref writes:** `run_keyed_write` makes every rejection of a permitted request final, instead of a list of causes in each route. A batch of landings searches for marks beside its build, and again only if its register has another version at its transaction. The rewrite of a register ignores `max_refs_size`, because it adds at most a tombstone. A 404 for a missing repository is stored beside the catalog entry, which joins the [owners of the name](b454-keyed-duplicate-in-later-repository.md). `catalog/receipt_owners.rs` has the argument.
- **Their cost:** A rejected keyed merge stores a mark and rewrites the register of its branch's landings, which competes with the current batch. A repeated key whose change would now land costs its batch one more build. A keyed 404 costs up to two catalog writes, and a later repository one more read per keyed write for 25 hours. These are counted from the code. In one run of 8 s, in a development build on a loaded machine, keys on the conflicting merges of 20 clients raised the median of four other clients' landings on that branch from 92 to 196 ms, and none failed.
- **Limit:** A 401, a 403 `forbidden`, and the 404 of a token for one repository concern only that token, which must not decide the attempts of another. So does the 422 for an oid of the wrong object format in a later repository. The stored rejections [can outlast their day](b930-idle-receipts-and-marks.md).
- **Rejected options for ref writes:** With a receipt of the rejection in the register of the ref, each loser of a race would write that register and fail the transaction of the next winner. A register per rejection would fill `max_refs_size`.
- **Simulation:** `sequences::catalog_duplicates` fails without the final rejection, with one write of it, without the deletion of a proposal, and without the publication of a receipt. It does not reach the second read of a rename, which the suspended rename below tests. `sequences::ref_duplicates` fails without the search for a mark. It does not need the rewrite of the register, which `rejected_keys::tests` covers. Its test of merges fails without the search of a batch, and does not reach the second search, which `rejected_keys::tests` covers too. `sequences::name_duplicates` fails without the second resolution of the name after a 404, and without the entry among the owners.
- **Tests:** `rejected_keys::*`; `idempotency::rejection_of_a_catalog_request_is_final_for_its_key`; in `catalog::receipts::tests`, `suspended_rename_has_no_effect_after_the_rejection_of_a_duplicate` and `result_replaces_the_proposal_of_an_interrupted_rejection`.
- **Changed checker:** `refquorum check` reported the final 422 of a keyed merge as a violation, in two upgrade tests. It now accepts that only if the change never lands, and an attempt can have had a conflict before. Its test is `accepts_a_final_rejection_only_after_a_conflict`.
