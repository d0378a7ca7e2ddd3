# B410: a rebase omitted a commit that applied a reverted change again

- **Finder:** an independent tester (a model).
- **Symptom:** An agent landed a commit, its revert, and then a cherry-pick of it. The last landing was acknowledged without the cherry-pick.
- **Cause:** The search by author line and message let one commit of the branch stand for both the commit and its cherry-pick.
- **Fix:** A new commit records its source in a header. A commit of the branch stands for one commit of the source, and a success names the skipped ones.
- **Rejected options, none measured:** See [the decision](../landed-commits.md).
- **Cost:** One more header per commit, and an index of changed paths.
- **Tests:** `refquorum-git`, `merge::landed_commits::applies_a_reverted_commit_that_the_source_has_again` and `uses_each_copy_without_a_record_once`. The seeded `merge::continued_branches` compares random sequences with `git rebase` and with a model.
