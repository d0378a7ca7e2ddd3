# B663: a rebase across a rename got a false conflict

- **Status:** fixed. The fix of B411 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** The source adds a line and then removes it, and the branch has only renamed the file. The landing got 409.
- **Cause:** `check_repeated_edits` took the rename, after which the new path exists without the line, for an earlier removal that was undone.
- **Fix:** A repeated edit is a conflict only if the tip lacks it. Otherwise the source has undone it, and not the branch.
- **Rejected option:** Comparing with the old path of the rename misses an edit that the branch has made before the rename and undone after it. The fix of B850 compares so, and also searches at that path.
- **Cost:** One more file merge before such a conflict.
- **Tests:** `merge::landed_commits::takes_a_rename_for_an_earlier_edit_only_if_it_has_changed_the_file`.
