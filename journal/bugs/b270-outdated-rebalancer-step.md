# B270: a rebalancer step that waits for a majority

`pending_declaration_is_visible_until_its_node_returns` failed on seed 1 after an unrelated change had shifted the timing.
The rebalancer had planned to commit a pending declaration while group 0 had two voters. Its read of the map's register waited
until the declared node returned and completed the majority. The outdated plan then declared that node lost, so it stopped
voting, and the group lost its majority again.

The plan was valid only for the map version. It is now also discarded if a node that was unresponsive has returned, which
covers the step that marks a node dead. The next one follows after 500 ms.

The test `waiting_rebalancer_step_does_not_declare_a_returned_node_lost` starts the node 500 ms after its declaration.
Without the fix, the node is then declared lost on all 8 seeds. Delays of 0, 200 and 700 ms show it on 0, 3 and 5 seeds. With the fix, none does.
