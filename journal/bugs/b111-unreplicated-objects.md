# B111: an update to objects that only its coordinator had got 504

- **Finder:** an independent tester (a model).
- **Symptom:** 504 without a fault, and every listing was refused until the peers had fetched the objects.
- **Cause:** Objects were copied before the proposal only if the same request had brought them in a large pack.
- **Fix:** An update without an attachment copies its new values to a majority first, except those that a ref evidently has. A peer that has them answers without waiting for a fetch permit. A small pack does the same for all its prerequisites.
  The validation always compares the new trees with the parent's, so that the parent is the only prerequisite of a usual push. Before, it looked up two links or any delta bases directly.
- **Cost:** One round trip for a ref transaction or an empty push whose target is not the default branch's commit, and for a small push whose parent is neither that commit nor the ref's old value,
  or which links to a stored tree or blob outside the parent's changed directories. No tree or blob was copied first in 485 updates of the main job, or in nine kinds of `git push` with edits, moves and a revert.
  With B66's barrier, the median of `bench api`'s small transaction went from 2.3, 2.5 and 2.3 ms in 0.2.0 to 3.9, 3.8 and 3.9 near, and from 28 to 54 far, in alternating runs on an idle machine.
  A tester saw 26 to 43 ms against 6 to 7 with new targets on a loaded machine; that case was not repeated.
- **Test:** `push::objects::tests::proposes_a_stored_commit_only_once_a_majority_has_it`, `proposes_a_small_pack_only_once_a_majority_has_its_parent` and `_its_tree`, and `ingest::needs_only_the_parent_commit_for_a_few_links_or_a_delta_base`.
- **Cost of copying the parent first:** In the main job, the far POST's p99 is 80 to 87 ms, against 54 in 0.3.0, with the same median. By inference that is this round trip; the host was busy.
- **Regression:** A small push that moves a directory out of a deleted one now needs a peer request, and was refused after the loss of the pooled connections, as an independent reviewer (a model) showed.
  The request is now repeated once, so such a push succeeds after the 12 s of the detection (`replica_host::objects::tests::repeats_a_pull_whose_connection_has_failed`).
