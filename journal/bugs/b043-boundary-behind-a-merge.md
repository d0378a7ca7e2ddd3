# B43: `--shallow-since` ignored the commits behind a boundary merge

- **Finder:** an independent tester (a model).
- **Symptom:** The client's own branch kept its old depth after `--shallow-since` or `--shallow-exclude`.
- **Cause:** The search for the boundary stopped at the first boundary commit on each path from the wants.
- **Fix:** The search also starts at the selected shallow commits of the client, and in version 2 at its selected haves. Git reports
  every boundary commit, also one that the client lacks, and a later `--unshallow` then fails.
- **Rejected attempts:** Reporting and sending every boundary commit gave Git's history, but added dangling objects, which
  `deepens_like_stock_git` rejects.
  The first fix also applied to `--shallow-exclude` in version 0. An independent reviewer (a model) showed that a move of the excluded ref between
  the two requests then corrupts the clone, as it does with stock Git. A majority now records a hash of such a list (see B148),
  and a pack with another boundary is refused (`leaves_the_clone_intact_if_an_excluded_ref_advances_between_two_requests`).
- **Cost:** In version 0, `--shallow-exclude` in a shallow clone takes one or two more round trips to a majority, and after such a move an identical request is refused for 10 minutes. A ref that is not fetched can still keep more history than with stock Git, above all in version 0, whose list precedes the haves.
- **Tests:** `shallow::moves_the_boundary_behind_a_merge_that_becomes_shallow` in `refquorum-git`, and `git_differential`.
