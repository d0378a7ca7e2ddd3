# B88: a stalled disk hung pushes through healthy nodes

- **Finder:** an independent tester (a model).
- **Symptom:** 16 of 22 proxied pushes hung while one replica's file system was frozen, and that node passed `/servingz`.
- **Cause:** peers judged a replica only by its heartbeats, which need no disk.
- **Fix:** a node whose log has unsynced records and no progress for 3 s reports that, and fails `/servingz`. Peers sort it last. A request that waits for it is settled as for a silent replica, and goes to the next one.
- **Left:** only the log is watched, so a node notices the stall after its next vote. A disk that is slow but completes a sync every 3 s is not avoided.
- **Cost:** one byte per heartbeat. If every disk stalls, every node fails `/servingz`, although reads could be served.
- **Test:** `slow_peers::proxying_node_moves_on_from_a_replica_with_a_stalled_disk`.
