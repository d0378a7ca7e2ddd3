# B222: a deletion with the mode of a directory or submodule got 422

- **Finder:** an independent tester (a model). No release has this bug.
- **Symptom:** A JSON commit with `{"path": "d", "delete": true, "mode": "040000"}` got 422, as did one with `160000`. A client copies these modes from a tree listing. Version 0.5.0 answers 201.
- **Cause:** The fix of B219 checked the mode of a deletion against the three modes that a write can have.
- **Fix:** A deletion also accepts `040000`, `160000` and `40000`, which is the spelling in a tree object. As in 0.5.0, the mode is not compared with that of the deleted entry.
- **Failed attempts:** None.
- **Cost:** None. Other modes of a deletion, and these modes of a write, still get 422.
- **Test:** `api::accepts_each_mode_of_a_tree_listing_in_a_deletion`.
