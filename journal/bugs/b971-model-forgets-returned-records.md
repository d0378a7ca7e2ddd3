# B971: the model of continued branches forgot the records that return after a reset

- **Status:** fixed, in the test. The landing was correct.
- **Finder:** a model, with further seeds of `merge::continued_branches`.
- **Symptom:** Seed 81 expected a rebase to apply six commits that it skipped.
- **Cause:** The commits had landed, a reset had removed their copies, and another agent had merged those copies into the branch again. The model counted only the copies as landed, and not their sources.
- **Fix:** The model remembers the sources of each landing's result, without reading its header, and counts them whenever the branch reaches that result.
- **Tests:** `skips_the_commits_whose_copies_have_returned_to_the_branch_after_a_reset` runs that seed. Seeds 0 to 399 pass.
