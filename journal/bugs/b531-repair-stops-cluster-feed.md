# B531: one repair and one more absent node stopped the cluster's feed

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** An east node was replaced, and a far node was down. All groups accepted commits, but `GET /events` got 503 until the last copy had ended.
- **Cause:** A node supplied no event of any group while it copied one seat, and a repair spreads over a whole site.
- **Fix:** A reader learns from the heartbeats which seats a node is copying, and reads it for the seats of earlier epochs. The cursor's lowest position stays where the copies began, and the node is read again from there once they have ended.
- **Rejected option, not measured:** Adding each group when its copy ends would rewind the node once per group, each time by up to 10 minutes.
- **Cost:** A copied seat counts for the cluster's feed only once the node has copied all seats of the same and of earlier epochs. Until then, it is one of the group's two tolerated losses.
- **Tests:** `events::tests::rewinds_a_node_to_the_position_at_which_its_copies_began`; the simulated sequence `cursor_advances_during_a_repair_and_then_gets_the_copied_events`.
