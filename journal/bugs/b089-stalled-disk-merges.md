# B89: a stalled disk blocked other nodes' merges

- **Finder:** an independent tester (a model).
- **Symptom:** a rebooted node was not ready after 90 s beside a near replica whose `fsync` blocked.
- **Cause:** every attempt chose the nearest voters, and the stalled one could not adopt the new map.
- **Fix:** the report of [B88](b088-stalled-disk-proxying.md) also orders the sources of a copy and the peer of a registration.
- **Cost:** none.
- **Test:** `slow_peers::rebooted_node_merges_beside_a_replica_with_a_stalled_disk`.
