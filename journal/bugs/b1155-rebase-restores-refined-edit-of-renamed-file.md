# B1155: a rebase restored a reverted edit that the source had refined in a renamed file

- **Status:** fixed.
- **Finder:** the test of B1152.
- **Symptom:** The branch made an edit and reverted it. The source renamed the file, made that edit under another message, and then changed one of its lines. The rebase restored the other lines.
- **Cause:** The edits of a renamed file were compared only with the final tree, which had just a part of that edit.
- **Fix:** Each is also compared with the trees before and after its own rebased commit.
- **Cost:** A second search for similar commits for each commit that edits a file which the source has renamed and the branch has written.
- **Test:** `merge::cherry_picks::keeps_the_revert_of_a_cherry_pick_across_refinements_and_renames`.
