# B620: `cluster upgrade` succeeded through a node of the previous release

- **Finder:** an independent tester (a model).
- **Symptom:** The called node still ran 0.7.0. The command printed `cluster version 7 is active` and exited with 0, so the upgrade seemed complete.
- **Cause:** A node raises the cluster to the newest version that it knows, and the command accepted any version in the answer.
- **Fix:** The command fails if that version is below its own newest one.
- **Cost:** The command line of a release fails for a cluster whose nodes all run an earlier one, although they have raised their version.
- **Tests:** `rolling_upgrade::upgrades_node_by_node_without_a_failed_request`, with release 0.7.0.
