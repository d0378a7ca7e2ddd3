# B95: ref updates filled a full replica

- **Finder:** an independent tester (a model).
- **Symptom:** a replica in its reserve stored every vote until ENOSPC, and could not restart. Creations of repositories did the same.
- **Cause:** only the coordinator checked the space, only for refs, and only for a majority.
- **Fix:** each replica checks the size and kind of a vote, merge or import against its reserve. Below half of it, it stores no new value, unless a collection
  waits for the merge, or a transaction stays undecided without its vote. It proxies writes, reads the catalog from other nodes, and repeats the read of a long poll.
- **Failed attempt:** treating new values like absent objects. The replica never stored a rewind, repeated a successful fetch without a pause, skipped
  repositories in its merge after a reboot, and missed changes in long polls.
  Withholding a vote that the majority needed then blocked a repository, as an independent tester (a model) showed
  (`disk_space::full_replica_votes_for_an_update_that_no_other_majority_can_store`).
- **Limit:** below 1/16 of its reserve, a replica withholds such a vote too, and the repository is blocked until a disk has space.
- **Cost:** such a replica counts as down for updates. Creations, renames and deletions of refs are refused if a majority lacks the space. A long poll on
  it takes up to 0.5 s longer. One new variant of a peer response.
- **Tests:** `disk_space::full_replica_stores_no_update_until_a_collection_needs_it`, and the fault `FillDisks` of the protocol's simulation.
