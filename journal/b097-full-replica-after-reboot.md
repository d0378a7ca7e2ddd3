# B97: a full replica did not vote after a reboot (partly fixed)

- **Finder:** an independent tester (a model).
- **Symptom:** the merge of a full replica failed as a whole, so it voted for no repository of the group.
- **Cause:** `StorageFull` ended the copy of the group.
- **Fix:** a node with an intact earlier replica skips only that repository.
- **Open:** if three replicas cannot catch up on a repository, it has no majority after a power loss and cannot be purged. That needs votes from a replica that has not merged, like B96, and was not attempted.
- **Cost:** none.
- **Test:** `disk_space::full_replica_votes_for_its_other_repositories_after_a_reboot`.
