# B518: a replacement joined the wrong cell

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After the documented replacement, the cells had five and three nodes of a site, and groups spanned both in a settled cluster.
- **Cause:** The failed node still counts for its cell when the new one joins, so the tie goes to cell 0. A difference of two nodes was then tolerated, although three nodes cannot hold those seats within 1.25 times their share.
- **Fix:** From cluster version 8 on ([B964](b964-cell-rule-blocks-rolling-upgrade.md)), that tolerance applies only while the lightest cell can hold its seats. The rebalancer also corrects a cluster that already has this state.
- **Rejected option:** The new node cannot prefer the cell of the failed one, which the map still lists as active.
- **Cost:** One node of the site changes its cell and copies its seats. One drained or dead node can cause that too, if the cells have unequal numbers of nodes. In the planner, draining and activating each of 21 nodes in five cells caused 16 such changes, and 1,658 seat moves instead of 1,019. With 20 nodes it caused none.
- **Tests:** `cells::restores_the_cells_if_a_node_is_added_before_the_replacement_of_another`.
