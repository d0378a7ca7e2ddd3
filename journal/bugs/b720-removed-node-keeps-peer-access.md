# B720: a removed node kept its access as a peer

- **Status:** fixed from cluster version 8 on.
- **Finder:** an independent tester (a model), from the code.
- **Symptom:** Every node executed the peer requests of a removed node, whose certificate is valid for ten years.
- **Cause:** Only a caller that had reported another cluster was refused.
- **Fix:** A node drops the frames and heartbeats of the [`removed_nodes`](b502-removed-node-rejoins.md) of its map, and refuses their requests before execution. `/fetch-state` stays, because the map tells a node of its removal.
- **Rejected options, none built:** Refusing every node outside the map would make a node with an old map refuse newer members, which may be the only ones that can give it the current map.
- **Cost:** One lookup per frame and request. A removed node can still read the map, which has the names and addresses of the nodes, and no repository data.
- **Tests:** `ended_tokens::removed_node_is_refused_until_its_activation`.
