# B984: the cluster's feed has no `is_end` in a mixed cluster with a node down

- **Status:** open, and given up. The fix of B772 causes it.
- **Finder:** a review of that fix.
- **Symptom:** A node of a group is unreachable, and fewer than three of the others run 0.8.0. Events arrive, but an empty page takes 5 s longer and lacks `is_end`. `refquorum events` without `--follow` fails after 60 s.
- **Cause:** The unreachable node may have committed a change with two voters of 0.7.0, which settle no votes. B772 has the requests of 0.7.0 that were considered.
- **Workaround:** Run 0.8.0 on three running nodes of each group.
- **Tests:** The expected failure `events_0_8/mixed_cluster_has_no_end_beside_dead_node`.
