# B104: a new address stopped the cluster after a power loss

- **Finder:** an independent tester (a model).
- **Symptom:** All nodes were reachable, but refused every request. A node that had missed all address changes never rejoined.
- **Cause:** Heartbeats used the connection that the moved node had opened, but requests used the address in the map, which only requests could change or fetch.
- **Fix:** Each heartbeat carries its sender's address. A node uses it until its map has another address for that peer. The simulated network now has addresses.
- **Failed attempts:** None.
- **Cost:** The address in each heartbeat, which changes the peer protocol.
- **Tests:** `refquorum-cluster-simulation`, `sequences::addresses::*`.
