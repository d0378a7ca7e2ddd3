# B841: an outdated map excluded a node that was added again

- **Status:** fixed. The fix of [B720](b720-removed-node-keeps-peer-access.md) caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** A node was down while a removed one was activated and took over seats. After the loss of the other three disks, the empty nodes fetched the map of the first node, and all four refused the second. `cluster recover --accept-data-loss` then lost a commit that the running node had.
- **Cause:** A node refused `/offer-state` and the heartbeats of its `removed_nodes`, so it learned of an activation only from a third node.
- **Fix:** A node signs its offer with a token key. The receiver adopts the offer of a removed node if the map is later, lists that node, and the signature is valid. The holder of such a key can also run `cluster activate`, so this grants no new access, and replacing the key ends both.
  Without a valid signature, a recovery fails unless the operator names that node as lost.
- **Failed attempts:** Its heartbeats do not reach a node that does not list it. Counting any offer blocked the recovery beside an ordinary removed node, as seed 12 of `upgrades_from_version_7_during_random_faults` showed.
- **Rejected options:** An unsigned offer would let the holder of the certificate lift the removal. Accepting it only without a majority leaves that opening at each restart. Refusing the activation while a node is down would not cover dead nodes and restored disks.
- **Cost:** One HMAC per offer to a node that does not list the sender.
- **Tests:** `ended_tokens::outdated_node_accepts_a_node_that_was_added_again_only_with_a_current_token_key`.
