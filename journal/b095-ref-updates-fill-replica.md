# B95: ref updates filled a full replica

- **Finder:** an independent tester (a model).
- **Symptom:** a replica in its reserve stored every vote until ENOSPC, and could not restart. Creations of repositories did the same.
- **Cause:** only the coordinator checked the space, only for refs, and only for a majority.
- **Fix:** each replica checks the size and kind of a vote, merge or import against its reserve. Below half of it, it stores no new value, unless a collection
  or a write of the root waits for the merge. It proxies writes, reads the catalog from other nodes, and repeats the read of a long poll.
- **Failed attempt:** treating new values like absent objects. The replica never stored a rewind, repeated a successful fetch without a pause, skipped
  repositories in its merge after a reboot, and missed changes in long polls.
- **Cost:** such a replica counts as down for updates. Creations, renames and deletions of refs are refused if a majority lacks the space. A long poll on
  it takes up to 0.5 s longer. One new variant of a peer response.
- **Tests:** `disk_space::full_replica_stores_no_update_until_a_collection_needs_it`, and the fault `FillDisks` of the protocol's simulation.
