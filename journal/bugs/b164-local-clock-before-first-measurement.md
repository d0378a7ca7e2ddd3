# B164: a restarted node dated replicated data by its own clock

- **Finder:** an independent tester (a model).
- **Symptom:** with one wrong clock, `gc --retention 1h` erased values that were seconds old, and a keyed duplicate committed again.
- **Cause:** the cluster time fell back to the local clock until the first measurement. A push attempted one, but continued if it failed, and delegated, settled and recovered transactions attempted none.
- **Fix:** a node drops every Promise until its first measurement. No Accept can precede the promises, and to the protocol this is message loss. Pushes, receipts and history listings wait up to 1.5 s for the measurement, and are then refused. The local clock can still date when a replica learned of a change, which only prolongs the retention.
- **Not chosen:** dropping all messages. A node that reaches only one peer could then not vote.
- **Cost:** a write through a node in the first moments after its start can take one more timeout of a Prepare.
- **Tests:** `refquorum-cluster-simulation`, `sequences::clocks::node_sends_no_accept_before_it_has_measured_the_clocks`, and `evicted_receipts::wrong_clock_of_a_starting_node_expires_no_receipt`.
