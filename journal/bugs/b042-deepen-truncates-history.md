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
- **Cost:** The negotiation runs to its end. Each `--deepen` reads all refs, and a stored shallow commit that none reaches causes a walk of the whole history.
- **Tests:** `shallow::deepens_only_from_shallow_commits_that_the_wants_reach`, `deepens_branches_of_different_depths_without_shortening_any` and
  `adds_exactly_the_requested_generations_behind_each_shallow_commit` in `refquorum-git`, and `git_differential`.

## Branches that the server learns of too late, or never

- **Symptom:** An unchanged branch was still shortened in version 0, whose boundary precedes the haves, and behind hundreds of local commits, after which Git ends its haves.
- **Stock Git 2.47.3** cuts `main` from 20 commits to 13 in that scenario and exits with 0, in both versions, with 6 local commits and with 600.
- **Fix:** The request for the pack fails with the remedy, and Git leaves the clone unchanged. Version 0 checks the listed boundary against the haves.
  If a ref has gone since the list, the record of B148 tells whether its commit was listed (`unreachable_objects::shortens_no_branch_if_another_is_deleted_between_two_requests`).
  If the haves are cut short, both versions check it against all refs.
- **Rejected attempts:** Considered only. Without any acknowledgment Git sends all haves, but a stateless server then forgets them. Omitting each doubtful
  boundary would send the whole history.
- **Cost:** Such a fetch fails even if the client has none of those refs. The pack request of version 0 reads all refs too.
- **Tests:** `shallow::rejects_a_deepening_that_can_shorten_an_unchanged_branch` in `refquorum-git`. `git_differential` now protects every ref in version 0 too, and repeats a rejected fetch in version 2.

## Behind about 500 newer commits that the server has (given up)

- **Symptom:** In version 2, `--deepen=3` cuts an unchanged `main` from 20 commits to 13 in a clone with about 500 newer commits on other branches, as stock Git's server does.
- **Cause:** After one acknowledgment, Git ends its haves with the first request that has 256 new ones. It sends the newest commits first.
- **Failed attempt, built and undone:** If a request named 256 branches and reached every branch between the dates of its haves, the client was taken to fetch all branches, and the older ones counted as haves for the boundary.
  That passed with 600 branches of one commit. A reviewer (a model) showed that it fails with 600 of 3 commits, 60 of 10 and 5 of 300. A lower threshold would take clones of a few branches for complete ones.
- **Why no rule is exact:** Two clones, one with the old branch and one without, send the same requests and need different boundaries. An error would fail the second for ever. Omitting each boundary that a branch
  of the server reaches would send it the whole history for `--deepen=1`. Git sends all haves only if none is acknowledged, but then each request omits the earlier ones,
  and the requests of one fetch have no id under which the nodes could collect them.
- **Failed attempt, built and undone:** Refusing each request whose haves may be cut short also refused `--deepen=3` in a depth-1 clone of 300 branches, for a tag on the new boundary that the clone lacked.
- **Failed attempt, built and undone:** The server acknowledged no round while a ref reached the new boundary and no have moved it, so that Git sent all of its haves. That kept the branch, but the pack request
  then had almost no haves, and [ordinary fetches got their history again](b830-deepen-resends-history.md).
