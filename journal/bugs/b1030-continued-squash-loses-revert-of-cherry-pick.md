# B1030: a squash of a continued source lost the revert of a cherry-pick

- **Status:** fixed. The fix of B913 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** One commit of the source had landed, and the branch had a cherry-pick of the next. One side reverted that edit, and the other changed a line of it or renamed its file. A squash or a merge landed, and the result had the reverted lines.
- **Cause:** The merge from the last landed commit knows no cherry-pick, and the checks of single files compare only whole edits at one path. The trial rebase had rejected these sources.
- **Fix:** The trial rebase also runs if the branch has a commit that is similar to a new commit of the source.
- **Cost:** Such a source has the limits of B912 and B913 again. A rename of one of its files on the branch counts as similar.
- **Test:** `merge::landed_commits::rejects_a_squash_of_a_continued_source_that_would_lose_the_revert_of_a_cherry_pick`.
