# B506: a purge answered 404 while a stopped node had a bundle of the repository

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A recovery lost a purge, and an excluded node saved the repository. While that node was stopped, a repetition of the purge answered 404.
- **Cause:** The search for bundles skipped unresponsive nodes, and ignored excluded data that was not saved yet.
- **Fix:** Once the map records a recovery, both give 504 with the name of the node.
- **Rejected option:** The node cannot omit the bundle. If the recovery has lost the repository and its purge, the surviving disks equal those of a cluster without that purge, where the bundle is the only copy.
- **Cost:** After a recovery, the purge of an absent name needs all nodes, like any other purge.
- **Tests:** `excluded_bundles::purge_reports_a_stopped_node_after_a_recovery`.
