# B913: after an earlier landing, a squash had the conflicts of a rebase

- **Status:** fixed. No release had it.
- **Finder:** an independent tester (a model).
- **Symptom:** A continued branch changed a line and changed it back, and the target had changed that line. A squash or a merge got 409 for a file that the source left unchanged.
- **Cause:** Git's result was accepted only if a trial rebase of the new commits gave the same tree, and that rebase has conflicts in intermediate states.
- **Fix:** It is also accepted if a merge from the last landed commit gives the same tree, and the checks of single files pass.
- **Rejected:** The checks of single files alone omit the source's revert of a landed line that the branch has changed since.
- **Failed attempt:** The first version compared the tree of that merge after it had discarded it, which gave `missing_object`. A comparison with the old code on 12,000 random landings showed that. `continued_branches` now fails on such an error.
- **Tests:** `merge::landed_commits::squashes_a_continued_source_that_has_undone_its_own_conflicting_edit`, and for the rejected fix `rejects_a_squash_that_would_omit_the_revert_of_a_landed_line_that_has_changed_since`.
