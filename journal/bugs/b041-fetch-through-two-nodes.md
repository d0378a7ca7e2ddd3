# B41: A node that had missed a value ignored shallow and have lines

- **Finder:** an independent tester (a model).
- **Symptom:** `--unshallow` exited 0 and corrupted the clone or left it shallow. A version 0 fetch through two nodes failed with `expected ACK/NAK`.
- **Cause:** The shallow list and the last acknowledgment depended on the unreachable objects of the answering node.
- **Fix:** Only the list of `--unshallow` still depends on unreachable commits (see B42), and a node first copies those from its peers.
  In version 0, a majority remembers the listed commits for 10 minutes, and refuses a pack request for which one has gone. With
  `multi_ack_detailed`, `done` after any have gets an ACK.
- **Rejected attempts:** Considered only. Failing for every absent shallow commit breaks `--unshallow` for good after a collection. Unshallowing
  only what the wants reach leaves a clone shallow where stock Git completes it.
  The first fix recorded 16-bit hashes. An independent reviewer (a model) showed that a clone with many branches collides with itself on every
  retry (`unshallows_many_commits_beside_many_absent_ones`). The hashes have 64 bits, and a full table refuses the first request.
- **Cost:** One more round trip to a majority for a version 0 `--unshallow`, and a new peer request. After a collection between its
  requests, retries in version 0 are refused for 10 minutes. The record is in memory: it is lost if the collection and a restart of every
  recording node that answers both fall between two requests of one command.
- **Tests:** `unreachable_objects::completes_fetches_through_a_node_that_missed_the_commits_of_the_client`, `unshallows_a_replaced_branch_through_a_node_that_missed_it`,
  `refuses_the_pack_for_a_commit_that_was_collected_after_it_was_unshallowed`, and `git_differential`.
