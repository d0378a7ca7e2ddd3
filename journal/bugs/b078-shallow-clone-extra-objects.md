# B78: A depth-1 clone contained a deleted file

- **Finder:** an independent tester (a model).
- **Symptom:** A depth-1 clone had dangling objects, such as a file that was deleted 21 commits earlier.
- **Cause:** It copied the base pack of an ancestor. The test had been written to permit any object of the history.
- **Fix:** A base pack is used only for exactly its tree, and the test demands exactly the objects of the commit.
- **Rejected attempts:** Skipping the replaced entries breaks offset deltas and needs a table per object, so it was not built.
- **Cost:** The first depth-1 clone of each new tree on a node is generated per object, and also written to a base pack. On a branch that
  moves between clones, that forgoes the gain in `clone-prefixes.md` (medians of 0.4 s instead of 3.6 s there). It was not measured again.
- **Tests:** `base_pack::sends_exactly_the_tree_of_the_cloned_commit` in `refquorum-git`.
