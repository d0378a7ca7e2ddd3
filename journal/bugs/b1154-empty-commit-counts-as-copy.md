# B1154: a rebase took an empty commit for the copy of a revert

- **Status:** fixed.
- **Finder:** the test of B1152.
- **Symptom:** The source reverted an edit that the branch had cherry-picked and changed. The branch also had an earlier empty commit with the author line and the message of the revert. The rebase skipped the revert.
- **Cause:** The revert left the parent of the empty commit unchanged, so it gave that commit's tree.
- **Fix:** An empty commit is no copy. It has no cost.
- **Test:** `merge::cherry_picks::takes_no_empty_commit_for_the_copy_of_a_revert`.
