# B27: a recovery deleted the only copy of an update

- **Finder:** an independent tester (a model).
- **Symptom:** A source that rebooted between its inventory and the new map was excluded, and deleted its data. So did a node that returned after a recovery.
- **Cause:** A source was identified only by its storage id, which a reboot replaces. Excluded data was removed like redundant data.
- **Fix:** A node durably records the generation before it reports its inventory, and that record identifies it after a reboot. Before it removes excluded data, it writes a Git bundle of each repository whose refs differ from the current generation.
- **Failed attempts:** The first version recognized damaged objects by the error of the read, and missed those that the storage already knew, so the node never rejoined. It now asks the storage for the unreadable refs (`damaged_objects::node_with_a_damaged_excluded_object_saves_its_other_refs_and_rejoins`). Merging the earlier generation in a second recovery was rejected, because the new one may already have other values under the same versions.
- **Cost:** One sync per node for a confirmed recovery. A returning node reads all refs of the group, and needs disk space for the bundles before it votes. A purge or erasure gets 504 until the operator deletes the bundles of its repository. The bundles omit the ref history. New state key and peer request.
- **Tests:** `refquorum-cluster-simulation`, `sequences::recovery::{source_that_reboots_during_the_recovery_keeps_its_data, node_that_returns_after_a_recovery_saves_its_excluded_refs}`, and the integration test `recovery::returning_node_discards_the_updates_that_a_recovery_excluded`.
