# B113: catalog requests were not relayed

Found by an independent tester (a model).

- **Symptom.** In a partial partition, creations, renames and settings changes got 503 on a node that served reads.
- **Cause.** Only the connectivity of group 0 decided whether to relay an administrative request.
- **Fix.** A catalog request goes to a peer that reaches every group that this node reaches, and more. That alone did not pass, because the relay then chose coordinators on the minority side. A replica that reaches no majority of the group now comes last.
- **Limit.** A peer that reaches the request's groups but lacks another one that this node reaches is not used.
- **Cost.** In a partial partition, such a request visits all groups of the map once per peer.
- **Test.** `proxied_requests::relays_a_creation_to_a_group_that_the_node_does_not_reach`.
