# B518: a replacement joined the wrong cell

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After the documented replacement, the cells had five and three nodes of a site, and groups spanned both in a settled cluster.
- **Cause:** The failed node still counts for its cell when the new one joins, so the tie goes to cell 0. A difference of two nodes was then tolerated, although three nodes cannot hold those seats within 1.25 times their share.
- **Fix:** That tolerance applies only while the lightest cell can hold its seats. The rebalancer also corrects a cluster that already has this state.
- **Rejected option:** The new node cannot prefer the cell of the failed one, which the map still lists as active.
- **Cost:** One node of the site changes its cell and copies its seats.
- **Tests:** `cells::restores_the_cells_if_a_node_is_added_before_the_replacement_of_another`.
