# B502: a removed node rejoined by itself with an empty disk

- **Status:** fixed from cluster version 8 on.
- **Finder:** an independent tester (a model).
- **Symptom:** A node was replaced and removed. On an empty disk it became an active member, and copied commits from after its removal.
- **Cause:** The map forgot a removed node, which then looked like a new one.
- **Fix:** The map keeps its id in `removed_nodes` until `cluster activate`, and `add_node` rejects it.
- **Cost:** About 10 bytes of the map per removed node. A name that is used again needs one more command. No map has the nodes that were removed before version 8, so only a rotation of the CA excludes those. A recovery from a map that precedes the removal loses it, like any later change of the map.
- **Tests:** `ended_tokens::removed_node_is_refused_until_its_activation`; the simulation's `removed_node_joins_with_an_empty_disk_only_after_its_activation`.
