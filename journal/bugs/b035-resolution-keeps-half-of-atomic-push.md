# B35: a resolution left half of an atomic push

- **Status:** fixed where a register or the history shows the push. Given up otherwise, because no fix is possible.
- **Finder:** an independent tester (a model).
- **Cause:** only the diverged names took the kept node's values. Another ref of the discarded transaction had the higher version, so it stayed.
- **Fix:** the command names the refs whose last transaction it would discard, and needs `--related-refs keep` or `revert` to proceed.
- **Regression on the way:** reverting without that choice deleted a branch of a push without `--atomic`, which commits as one transaction too.
  A tombstone purge also made an update of both sides look discarded, so a register whose version a purge has raised no longer counts.
- **Replaced ref:** if a later update has replaced the diverged ref, no register has the discarded transaction's id. The resolution now compares all histories, follows
  the kept value back to find the discarded side, and takes the entries with that version that are adjacent in time, within 250 µs, on every replica of that side. 0.1.0 wrote
  the entries of one transaction in one loop. An unrelated update with the same version can pass only if all those replicas applied both at once, and a pause inside the loop hides a ref.
- **Regression on the way:** when both sides reached one value, the earliest entry selected the wrong side, as a reviewer (a model) showed. A push now counts as discarded only
  if the kept node's own entry leads to the value. Otherwise the refs are `ambiguous_refs`, and stay; see `reverts_no_ref_unless_the_side_of_the_kept_node_leads_to_the_resolved_value`.
- **First attempt:** taking those refs from the kept node is not enough. If version 0.1.0 ran on after the fault, it has merged them into every replica.
  Their previous values then come from its history entries, which also preserves an update that preceded the discarded one.
- **Without a history:** the refs that only the other side has, with a version below its diverged register, are named as `ambiguous_refs`, and the log has their previous values. The merge after the upgrade
  mixes the sides, so it records them first; a comparison only at the resolution found nothing. See `divergence::tests::names_the_refs_of_the_discarded_side_that_no_history_attributes_to_a_push`.
- **Given up:** reverting those refs. A register has only the id of its last transaction, so `{main=A, release=A}` and then `main=D` leave the same registers as `release=A`, `main=A` and `main=D` in three pushes.
  A reversion would delete an acknowledged update in the second run. If 0.1.0 or an earlier upgrade has merged the sides, all replicas have the ref, and it cannot even be named. Nor does any disk then have its previous value.
- **Conclusion:** an independent review (a model) found that argument sound. Only 0.1.0 could diverge, so a record of each transaction's refs in a new format would cover none of the affected pushes.
  The expected failure is `upgrades/resolution_cannot_revert_push_without_history`.
- **Cost:** four more peer requests, and three more fields in the response. A resolution compares the histories of 0.1.0 again. A resolution with related refs needs the new option.
- **Tests:** `divergence::resolution_reverts_all_refs_of_a_discarded_atomic_push`, `divergence::resolution_changes_no_other_ref_of_a_discarded_push_without_a_choice`, and the simulation's `divergence` script,
  whose `run_divergence_after_vacuum` covers the version that a purge has raised.
- **False report:** it was built before the directory/file rule applied, and named a ref as reverted that stayed deleted. The refs that this rule deletes are now `conflicting_refs`.
  `divergence::tests::reverts_only_the_other_refs_of_a_replaced_push_and_reports_a_name_conflict` in `crates/cluster` covers this and the replaced ref.
