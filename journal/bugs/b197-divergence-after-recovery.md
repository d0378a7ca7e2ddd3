# B197: a repository was refused as diverged after a recovery from a full source

- **Finder:** an independent tester (a model), in one of five runs of a random script that was not kept.
- **Symptom:** after a recovery, a node logged two transactions at one version of a register, and all replicas refused the repository. In that run the register was
  `refs/heads`, which a purge of tombstones writes.
- **Cause:** a replica without space for registers keeps in memory what its peers have reported, and the committed transactions that it cannot apply. It dropped the
  reports only when it voted again, and kept the transactions. If no source has stored such an update, the recovery loses it, and the next write of the name reuses its version.
  A full source merges late. It then compared the new register with the old report, and announced a divergence. By the code, it could also have applied a lost
  transaction, or finished an old merge, after the other seats had copied its data.
- **Fix:** when its occupancy ends, a replica forgets the reports, the snapshot of a merge in progress, its recent commits and every transaction without its own vote,
  and ignores the replies to earlier barriers. A reload does the same. `cluster divergence resolve` ends a divergence that is already stored.
- **Cost:** none.
- **Test:** `disk_space::full_source_forgets_the_lost_updates_that_its_peers_reported_before_a_recovery`. With a deletion of 2,100 refs in place of its push,
  version 0.5.0 logged the divergence of `refs/heads`, and the fix passed, in one run each.
