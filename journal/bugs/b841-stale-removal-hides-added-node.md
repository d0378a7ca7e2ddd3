# B841: an outdated map excludes a node that was added again

- **Status:** the loss is fixed, and the refusal is open. The fix of [B720](b720-removed-node-keeps-peer-access.md) caused both, so no release has them.
- **Finder:** an independent tester (a model).
- **Symptom:** A node was down while a removed one was activated and took over seats. After the loss of the other three disks, the empty nodes fetched the map of the first node, and all four refused the second. `cluster recover --accept-data-loss` then lost a commit that the running node had.
- **Cause:** A node refuses `/offer-state` and the heartbeats of its `removed_nodes`, so it learns of an activation only from a third node.
- **Fix:** A recovery fails if a removed node has offered a later map that lists it, unless the operator names that node as lost.
- **Failed attempts:** Its heartbeats do not reach a node that does not list it. Counting any offer blocked the recovery beside an ordinary removed node, as seed 12 of `upgrades_from_version_7_during_random_faults` showed.
- **Rejected options:** Maps are not signed, so accepting the offer of a removed node would let the holder of its certificate lift the removal. Accepting it only without a majority leaves that opening at each restart. Refusing the activation while a node is down would not cover dead nodes and restored disks.
- **Remedy:** Start the added node and the empty ones before the outdated one, or add a machine under a new name.
- **Tests:** `ended_tokens::recovery_by_an_outdated_map_fails_beside_a_node_that_was_added_again`, and for the refusal `tests/known_bugs/erasure_0_7/stale_removal_hides_added_node.py`.
