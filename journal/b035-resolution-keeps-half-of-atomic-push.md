# B35: a resolution left half of an atomic push (open in part)

- **Finder:** an independent tester (a model).
- **Cause:** only the diverged names took the kept node's values. Another ref of the discarded transaction had the higher version, so it stayed.
- **Fix:** the command names the refs whose last transaction it would discard, and needs `--related-refs keep` or `revert` to proceed.
- **Regression on the way:** reverting without that choice deleted a branch of a push without `--atomic`, which commits as one transaction too.
  A tombstone purge also made an update of both sides look discarded, so a register whose version a purge has raised no longer counts.
- **Still open:** if a later update or a purge has replaced the diverged ref, no register has the discarded transaction's id. Its history entries share only a
  version, as do those of unrelated updates, so its other refs stay and are not named.
- **First attempt:** taking those refs from the kept node is not enough. If version 0.1.0 ran on after the fault, it has merged them into every replica.
  Their previous values then come from its history entries, which also preserves an update that preceded the discarded one.
- **No fix:** once those entries have expired, no disk has the previous value. The ref keeps its value, and the command says so.
- **Cost:** one more peer request, and two more fields in the response. A resolution with related refs needs the new option.
- **Tests:** `divergence::resolution_reverts_all_refs_of_a_discarded_atomic_push`, `divergence::resolution_changes_no_other_ref_of_a_discarded_push_without_a_choice`, and the simulation's `divergence` script,
  whose `run_divergence_after_purge` covers the version that a purge has raised.
- **Also open:** the report is built before the directory/file rule applies, so it can name a ref as reverted that stays deleted. Expected failure: `known/resolution_reports_false_revert`.
