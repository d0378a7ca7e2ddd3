# B411: the next landing of a continued branch undid a revert

- **Finder:** an independent tester (a model).
- **Symptom:** A commit landed as a squash with a message, or was dropped as empty. After its revert, the next rebase of that agent applied it again.
- **Cause:** Neither case left a commit with its author line and message.
- **Fix:** A squash records its source. An edit without a record, which the branch has made and undone since its base, is a conflict for all methods.
- **Rejected options, none measured:** See [the decision](../landed-commits.md).
- **Cost:** A new change that repeats such an edit from an older base is a conflict too.
- **Tests:** `refquorum-git`, `merge::landed_commits::skips_and_names_any_number_of_commits_with_one_author_and_message`, `rejects_an_edit_without_a_record_that_the_branch_has_made_and_undone` and `rejects_a_squash_that_would_omit_the_revert_of_a_landed_commit`.
