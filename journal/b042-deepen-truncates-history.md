# B42: `--deepen` cut a branch

- **Finder:** an independent tester (a model).
- **Symptom:** `--deepen=3` cut `main` from 20 commits to 3 after another fetched branch was deleted.
- **Cause:** The depth counted from every stored shallow commit of the client, also from those that no want reached.
- **Fix:** The depth counts from the shallow commits that a ref or a want reaches. A version 0 pack extends every stored shallow commit, with the
  safeguards of B41, so that it covers the list even if a ref has moved. No commit becomes shallow that the wants or, in version 2, the
  haves reach without passing a shallow commit.
- **Rejected attempts:** The first fix copied Git 2.56, which adds N to the depth of the nearest shallow commit. An independent reviewer (a model)
  showed that this cuts the deeper of two fetched branches. In version 0, keeping every descendant of a shallow commit made a clone with old tags
  fetch nearly the whole history. Counting only from what the wants reach skipped unchanged branches, which Git does not want
  (`deepens_an_unchanged_branch_beside_a_changed_one`, `unreachable_objects::deepens_a_branch_that_is_deleted_between_two_requests`).
- **Cost:** The negotiation runs to its end. Each `--deepen` reads all refs, and a stored shallow commit that none reaches causes a walk of the whole history. In version 0,
  a branch that is not requested can still be shortened, as by stock Git: the boundary is sent before the haves.
- **Tests:** `shallow::deepens_only_from_shallow_commits_that_the_wants_reach`, `deepens_branches_of_different_depths_without_shortening_any` and
  `adds_exactly_the_requested_generations_behind_each_shallow_commit` in `refquorum-git`, and `git_differential`.
- **Still open:** Git ends its haves after 256 that the server lacks, so an unchanged branch behind them can be shortened. Expected failure: `clients/deepen_shortens_branch_behind_local_commits`.
