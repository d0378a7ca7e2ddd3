# B434: an entry with a slash was paired with a directory

- **Finder:** an independent tester (a model).
- **Symptom:** After the import of a tree with the entry `docs/a.txt`, a commit with the directory `docs` broke every clone, fork, export and rebuild. In the other order, a blob was sent as a delta against a tree.
- **Cause:** `compare_order` read only one byte past the shorter name, as Git does, so the two entries were equal. Each user of `TreeDiff` assumes that paired entries have one kind.
- **Fix:** The comparison covers the whole names, and then the types. The stored objects were intact, so affected repositories work again. A peer may have stored the blob as a delta against the tree; a read or the scrub now reports that as damage, and it is repaired from a peer.
- **Rejected options, none measured:** A check of the kinds in each of the users of `TreeDiff` would repeat the rule in ten places. Rejecting such names would refuse histories that Git clones, and help no stored one.
- **Cost:** None.
- **Tests:** `malformed_history::clones_and_forks_a_directory_beside_an_entry_with_its_path`; `refquorum-storage`, `duplicates::scrub_reports_a_delta_against_another_kind`.
