# B955: an export after a recovery hides the lost repositories

- **Status:** fixed. The fix of [B767](b767-restore-recreates-deleted-repositories.md) caused it, and no release had it.
- **Finder:** an independent tester (a model).
- **Symptom:** In a cluster of six nodes, a recovery that left group 0 intact lost six of eight repositories. The next export recorded them as deleted, and a restore omitted them and exited with 0.
- **Cause:** The export identified the cluster by its `lineage`, which has only the recoveries of group 0.
- **Fix:** The status has `group_generations`, and the export's id of the cluster includes them. It reads them again after its last listing, because a recovery can happen during a run. It records no deletion if a node of release 0.7.0 omits the field, or if the listing has a diverged repository, whose id is unknown.
- **Test:** `former_names::export_records_no_deletion_of_a_repository_that_the_recovery_of_one_group_has_lost`. A recovery during the run and a diverged repository have no test.
