# B523: a repair moved seats to a stalled disk

- **Finder:** an independent tester (a model).
- **Symptom:** Some seats of a dead node went to a stalled one, although its site had healthy nodes. Those groups kept four voters.
- **Cause:** The rebalancer asked only whether a node was responsive.
- **Fix:** It treats a stalled node as one that is down, which receives and releases no seat.
- **Rejected options:** Counting a stall towards `replacement_timeout` would make two failed nodes of a small site, so that neither is replaced.
- **Cost:** None.
- **Tests:** `node_health::repair_moves_no_seat_to_a_stalled_disk`.
