# B964: a new rule for the cells blocked the rolling upgrade

- **Status:** fixed. The fix of [B518](b518-replacement-joins-wrong-cell.md) caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** A cluster of 0.7.0 had cells with five and three nodes of a site. After the upgrade of one node, `cluster wait NODE` on that node timed out, which is step 4 of the rolling upgrade.
- **Cause:** That node expected a change of the cells, which the rebalancer of 0.7.0 never makes.
- **Fix:** The rule of B518 applies from cluster version 8 on.
- **Cost:** A cluster with that state keeps it until `cluster upgrade`.
- **Tests:** `cells::keeps_the_cells_of_release_0_7_until_cluster_version_8`.
