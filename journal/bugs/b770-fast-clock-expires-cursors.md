# B770: one fast monotonic clock and two reboots expired every cursor

- **Status:** fixed. Release 0.7.0 has it. It is B440 for events.
- **Finder:** an independent tester (a model).
- **Symptom:** The monotonic clock of one node gained 25 hours, and two other nodes rebooted with intact disks. A cursor that was 9 s old got 410.
- **Cause:** A node pruned by its own ages alone, and a seat copy inherits the highest pruned stamp of its sources. One observation thus counted three times.
- **Fix:** Heartbeats carry the stamp that has expired by the sender's own ages. A node prunes only up to that of a majority of each of its groups and of group 0.
  Logged samples of the clock date the stamps of a node without events, which would otherwise stop the pruning of its peers.
- **Rejected options, not measured:** Inheriting the lowest stamp loses the event if the fast node is the only holder among the sources. A peer that merely lacks younger events proves no age, because it may have skipped them.
- **Cost:** One heartbeat field, and one metadata write every 23 minutes by default. A node prunes nothing while fewer than three nodes of one of those groups have reported, as with a majority of 0.7.0.
  An event can stay 1/64 of its retention longer, or one retention if three nodes of such a group have new disks and no events. A node of 0.7.0 still prunes alone, and its pruned stamp cannot be lowered (B861).
- **Tests:** The simulated sequences `cursors_survive_one_fast_clock_and_the_reboots_of_all_other_nodes` and `holder_with_a_fast_clock_keeps_an_event_until_three_replicas_have_observed_its_age`; `pruning::tests::node_without_events_reports_an_expired_stamp`.
