# B43: `--shallow-since` ignored the commits behind a boundary merge

- **Finder:** an independent tester (a model).
- **Symptom:** The client's own branch kept its old depth after `--shallow-since` or `--shallow-exclude`.
- **Cause:** The search for the boundary stopped at the first boundary commit on each path from the wants.
- **Fix:** Every selected commit is classified, as in Git. Unlike Git, the pack includes the boundary commits behind other ones,
  because a later `--unshallow` fails for a shallow commit that the client lacks. A clone still gets only the visible boundary.
- **Cost:** Such a fetch can receive dangling commits of the selected range. In version 0, a complete clone looks like a new one, so
  its other branches keep more history than with stock Git.
- **Tests:** `shallow::moves_the_boundary_behind_a_merge_that_becomes_shallow` in `refquorum-git`, and `git_differential`.
