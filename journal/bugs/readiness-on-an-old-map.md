# An excluded node was ready on its old map

- **Finder:** a model, from a rare failure of an integration test, which was then relaxed.
- **Symptom:** a node that returned after a recovery passed `/readyz` until it had fetched the new map, although it voted in none of its seats.
- **Cause:** it counted the peers' reports of voting as a majority, and compared its seats only with its own map.
- **Fix:** each heartbeat has a hash of the receiver's seats and occupancies. A node is not ready while a peer with a later map reports another hash than its own.
- **Rejected:** failing for every later map version would fail the check of all nodes at each change of the map.
- **Cost:** one field in the heartbeat.
- **Tests:** `sequences::recovery::excluded_node_is_not_ready_before_it_has_the_map_of_the_recovery`. `node_with_a_damaged_excluded_object_saves_its_other_refs_and_rejoins`
  again requires the bundle as soon as the node is ready.
