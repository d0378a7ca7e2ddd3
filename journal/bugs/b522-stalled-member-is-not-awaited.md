# B522: groups waited for a stalled member that nothing named

- **Finder:** an independent tester (a model).
- **Symptom:** With the disk of far-1 stalled, the site east lost power and booted. Every request was refused, no node was awaited, and `declare-lost far-1` got 422.
- **Cause:** The membership rules took every node with heartbeats for a reachable voter.
- **Fix:** `PeerObserver` reports a stalled peer as unreachable, which is as safe as a partition. A merge selects no stalled voter as a source, because that cannot adopt the new map. `/readyz`, `is_settled` and `cluster status` show the stall. `cluster wait NODE` therefore ignores another stalled node as it does an unreachable one; at first it never returned.
- **Cost:** `cluster upgrade` and `cluster recover` treat a stalled node as unreachable too.
- **Tests:** `node_health::stalled_member_is_awaited_and_can_be_declared_lost` and `wait_for_a_node_ignores_the_stalled_disk_of_another`.
