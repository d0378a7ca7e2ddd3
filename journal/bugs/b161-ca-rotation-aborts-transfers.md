# B161: The rotation of the peer CA truncated proxied downloads

- **Finder:** an independent tester (a model).
- **Symptom:** A download through a node without a replica ended early if it ran from before step 2 until 1 s after step 3.
- **Cause:** A connection keeps the certificate of its handshake, and was closed once that was no longer trusted.
- **Fix:** The node first asks the peer, over a new connection, for the ids of its open connections, and keeps those that it lists. An id is exported from the TLS session, so only the two ends know it.
- **Rejected:** Letting responses in progress finish, which would let the holder of a leaked key keep a request open. A metric for the operator to wait on, which adds a step.
- **Cost:** One new peer request. A connection with an untrusted certificate closes after up to 6 s instead of 1 s, if its peer does not answer.
- **Tests:** `keeps_a_transfer_of_renewed_nodes_after_the_removal_of_its_authority` and `closes_the_connection_of_an_old_key_that_the_renewed_node_does_not_list` in `refquorum-transport`.
