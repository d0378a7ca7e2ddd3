# B95: ref updates filled a full replica

- **Finder:** an independent tester (a model).
- **Symptom:** a replica in its reserve stored every vote until ENOSPC, and could not restart.
- **Cause:** only the coordinator checked the space, and only for a majority.
- **Fix:** such a replica treats new ref values like absent objects while three other replicas have the space.
- **Not covered:** creations of repositories check no space. With fewer than three other replicas that have space, it catches up whatever that takes, because a deletion may need its vote.
- **Cost:** it proxies those refs until it has space.
- **Test:** `disk_space::full_replica_stores_no_ref_update_while_a_majority_has_space`.
