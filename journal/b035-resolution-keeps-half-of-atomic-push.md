# B35: a resolution left half of an atomic push

- **Finder:** an independent tester (a model).
- **Cause:** only the diverged names took the kept node's values. Another ref of the discarded transaction had the higher version, so it stayed.
- **Fix:** the resolution reverts every register whose last transaction it discards, and the command names the refs.
- **First attempt:** taking those refs from the kept node is not enough. If version 0.1.0 ran on after the fault, it has merged them into every replica.
  Their previous values then come from its history entries, which also preserves an update that preceded the discarded one.
- **No fix:** once those entries have expired, no disk has the previous value. The ref keeps its value, and the command says so.
- **Cost:** one more peer request, and two more fields in the response.
- **Tests:** `divergence::resolution_reverts_all_refs_of_a_discarded_atomic_push`, and the simulation's `divergence` script.
