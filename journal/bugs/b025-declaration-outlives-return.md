# B25: a declaration outlived the return of its node

- **Finder:** an independent tester (a model).
- **Symptom:** `declare-lost` without a majority stayed on all nodes, unseen, after the node had returned. With two restored images, the group later restarted without that node and lost a commit.
- **Cause:** Only a new map version cleared a pending declaration, and the return of a process changes no map.
- **Fix:** A declaration names the node's storage id and withdrawal count, and is pending until the map changes either or has the node as lost. The rebalancer withdraws it if the node is reachable. Three members of group 0 must store it, so every later majority learns of it. The status shows it, and is not settled meanwhile.
- **Failed attempts:** None. Marking a returned node lost in the map was rejected, because that removes a voter from a group that has just regained its majority.
- **Cost:** `declare-lost` gets 503 while fewer than three members of group 0 run; it had no effect then either. New map field, state key and peer request. An upgrade drops pending declarations, and the status names their nodes as awaited again.
- **Tests:** `refquorum-cluster-simulation`, `sequences::declarations::{declaration_through_a_minority_does_not_outlive_the_return_of_its_node, pending_declaration_is_visible_until_its_node_returns}`.
