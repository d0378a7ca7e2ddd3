# B182: a node that resumed from a suspension dated its updates before it

- **Finder:** an independent tester (a model).
- **Symptom:** After a pause of 20 s in which its clocks had stopped, a node dated a forced push 20 s early. `gc --retention 15s` then removed a value that was 0.2 s old.
- **Cause:** Between two measurements, the cluster time of a node follows its own monotonic clock, and that alone dated its Accepts and receipts.
- **Fix:** Every heartbeat and protocol message has the lower bound of its sender's cluster time. A change is dated no earlier than two peers have recently sent. Each write has a barrier after its arrival,
  so its date follows that arrival, less a round trip. No node passes on what it has received, and horizons and the expiry of data do not use it.
- **Limit:** If a peer of the barrier was suspended too, the node relies on the heartbeats of the others. Following the highest single time would cover that, but let one node date all changes in the future.
- **Not chosen:** Acceptors that refuse an old time would also refuse slow large transactions. Discarding the measurement at each disagreement would let one wrong peer stop a node's writes.
- **Cost:** About 10 bytes per heartbeat and protocol message, and a change of the peer protocol.
- **Test:** `cluster_clock::tests::dates_a_change_by_the_peers_after_a_suspension_of_its_coordinator` in `refquorum-cluster`.
- **Undone for tokens:** At first tokens also expired by the time of two peers. An independent tester (a model) showed that two wrong clocks, or two nodes that had missed a correction, then gave 401 on nodes with correct clocks. A suspended node whose time of day has stopped too ([B213](b213-expired-token-after-suspension.md)) therefore accepts expired tokens until its next measurement, usually within 5 s.
  Tests: `token_validity::returning_nodes_with_an_outdated_time_expire_no_token` and `two_clocks_that_are_ahead_date_no_token_and_no_change_of_another_node`. The same triggers dated changes late: see [B204](b204-two-clocks-date-changes-late.md).
