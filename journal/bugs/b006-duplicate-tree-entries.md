# B6: A JSON commit changed files that it did not name

- **Finder:** an independent tester (a model).
- **Symptom:** A commit on an imported tree with duplicate entries got 201, and other files changed or vanished.
- **Cause:** The builder kept the last duplicate, and reads return the first.
- **Fix:** A commit that changes such a directory gets 422, unless it deletes each duplicated name.
- **Rejected attempts:** Keeping the first duplicate still drops the other entry from the tree, so it was not built.
- **Cost:** Such a directory must be repaired by the commit that changes it.
- **Tests:** `stored_objects::changes_a_tree_with_duplicate_entries_only_if_it_deletes_them` in `refquorum-git`.
