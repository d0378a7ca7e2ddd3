# B97: a full replica did not vote after a reboot

- **Finder:** an independent tester (a model).
- **Symptom:** a full replica voted for no repository of the group. After a power loss, the repository that had filled three disks had no majority.
- **Cause:** the merge needed the objects, and `StorageFull` ended the copy of the group.
- **Fix:** a node with an intact earlier replica imports the registers without their objects, as for B96. The repository stays missing, so the node is
  no source of its history and the cluster is not settled, but the node is an acceptor for it.
- **Failed attempt:** skipping the repository helped only the others of its group. Importing votes without their objects blocked a ref forever once
  the only holder was lost, as the simulation showed.
- **Cost:** a field of the occupancy. History listings need three replicas that do not miss the repository.
- **Tests:** `disk_space::full_replica_votes_for_its_other_repositories_after_a_reboot`,
  `disk_space::reads_and_purges_a_repository_whose_majority_needs_full_replicas_after_a_power_loss`, and the fault `RebootFullNode` of the protocol's simulation.
