# B26: a recovery made a repository of another group unreachable

- **Finder:** an independent tester (a model).
- **Symptom:** After the recovery of the group of its new name, an intact, renamed repository had no name.
- **Cause:** The recovery lost the new catalog entry, the rename had removed the old one, and nothing restored an entry from the root.
- **Fix:** After each recovery, every voter compares the roots of its groups with the catalog, and renames an unreachable repository, live or deleted, to the name in its root, or to `NAME-recovered-HASH` if that is taken. The cluster is not settled before. Upgraded clusters run the check for their earlier recoveries.
- **Failed attempts:** The first repair accepted only the direct successor of the last deleted repository, so later ones got substitute names, and an undeletion restored an older one. It now follows the whole chain of predecessors. The check also never ended while clients kept changing a name with many deleted repositories, because it required an unchanged name for each and repeated all after one failure (`check_of_the_names_ends_while_a_client_keeps_changing_one`). It read that chain once for each of its repositories, and now counts all of them as checked (`settles_after_a_recovery_with_many_deleted_repositories_of_one_name`). A chain through a repository whose deletion the recovery had lost left its older part unreachable, even for a purge, if that part was in another group. Every retained repository is now checked, and such a part is linked below the newer one (`deleted_repository_stays_reachable_if_a_recovery_loses_a_later_deletion`).
- **Later fixes:** [B170](b170-recovery-splits-deleted-repositories.md) and [B171](b171-nameless-repository.md).
- **Cost:** After a recovery, each node reads the registers of all its repositories once, and makes three or more quorum reads for each affected one with a root record. New state key and status field `unchecked_group_count`.
- **Tests:** `refquorum-cluster-simulation`, `sequences::recovery::{recovery_of_a_name_keeps_the_repositories_of_other_groups_reachable, repository_gets_another_name_if_a_recovery_restores_the_previous_owner, recovery_keeps_the_order_of_the_repositories_that_were_deleted_under_one_name}`.
