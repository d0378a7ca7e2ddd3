# B841: an outdated map excludes a node that was added again

- **Status:** open. The fix of [B720](b720-removed-node-keeps-peer-access.md) caused it, so no release has it. Nothing was built.
- **Finder:** an independent tester (a model).
- **Symptom:** A node was down while a removed one was activated and took over seats. After the loss of the other three disks, the empty nodes fetched the map of the first node, and all four refused the second. `cluster recover --accept-data-loss` then lost a commit that the running node had.
- **Cause:** A node refuses `/offer-state` and the heartbeats of its `removed_nodes`, so it learns of an activation only from a third node.
- **Rejected options:** Maps are not signed, so accepting the offer of a removed node would let the holder of its certificate lift the removal. Accepting it only without a majority leaves that opening at each restart. Refusing the activation while a node is down would not cover dead nodes and restored disks.
- **Remedy:** Start the added node and the empty ones before the outdated one, or add a machine under a new name.
- **Tests:** `tests/known_bugs/erasure_0_7/stale_removal_hides_added_node.py`.
