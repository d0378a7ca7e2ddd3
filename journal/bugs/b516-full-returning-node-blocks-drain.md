# B516: a returning node without space blocked the drain of another

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A drained node kept the seats of the groups that a full node of its site had retained, although two other nodes had space.
- **Cause:** `match_returning_nodes` reserved those seats for the retaining node without checking its space, and `select_destination` then excluded that node for its space.
- **Fix:** The match checks the space too.
- **Cost:** Such a seat is copied in full to another node.
- **Tests:** `repairs::drains_a_node_beside_a_returning_one_without_space` of `placement`.
