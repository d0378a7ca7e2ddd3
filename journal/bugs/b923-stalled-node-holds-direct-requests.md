# B923: a node with a stalled disk held its clients' requests without end

- **Status:** fixed. Release 0.7.0 has it.
- **Finder:** an independent tester (a model).
- **Symptom:** A read of the ref history, an audit and `cluster replace` got no answer from a stalled node. `repo verify --objects` never tried its next URL.
- **Cause:** Only a proxying node gave up on a stalled disk. On the called node, the waits for the log and the index have no timeout, and neither has a peer request to the node itself.
  Further client requests with such a wait are keyed and signed writes, resent pushes, `repo gc`, purges, renames with receipts, the edits of the cluster map and the storing of an undecided revocation.
- **Fix:** `check_connectivity`, which every request to a repository, the catalog or the system group passes, makes a stalled node proxy to the unimpaired replicas.
  A request that is already running, or has no such replica, ends after 10 s of a reported stall with 503, or with 504 if it is a write. Long polls keep their own timeouts.
  `--objects` leaves a silent node after 10 minutes, and doubles that for each repetition.
- **Rejected option, not built:** A fallible wait in each caller misses the blocking tasks and the stalled reads, and every new caller.
- **Cost:** One timer for each request that waits. A write that needs no local sync gets 504 too if it runs during 10 s of a stall. An audit of over 10 minutes starts again.
  Through a stalled node, `repo gc`, an audit and `cluster load` concern the replica that serves them. Only the last names it.
- **Limits:** The write of an upload to its spool file and a response that has begun are not ended.
- **Tests:** `node_health::stalled_node_passes_its_requests_to_other_replicas` and `request_that_waits_for_the_local_disk_is_refused`. The timeouts of pushes and of `--objects` have none.
