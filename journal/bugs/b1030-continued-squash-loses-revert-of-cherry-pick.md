# B1030: a squash of a continued source lost the revert of a cherry-pick

- **Status:** fixed. The fix of B913 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** One commit of the source had landed, and the branch had a cherry-pick of the next. One side reverted that edit, and the other changed a line of it or renamed its file. A squash or a merge landed, and the result had the reverted lines.
- **Cause:** The merge from the last landed commit knows no cherry-pick, and the checks of single files compare only whole edits at one path. The trial rebase had rejected these sources.
- **Fix:** The check of [B1033](b1033-squash-loses-revert-of-changed-cherry-pick.md).
- **Replaced fix:** A trial rebase after any similar commit, which caused [B1153](b1153-similar-commit-starts-trial-rebase.md).
- **Test:** `merge::landed_commits::rejects_a_squash_of_a_continued_source_that_would_lose_the_revert_of_a_cherry_pick`.
