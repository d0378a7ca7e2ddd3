# B611: a recovery expired a cursor that was seconds old

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** In a cluster that had run for over a day, the cursor got one page of old events after `cluster recover`, and then 410.
- **Cause:** After a recovery the logs are read from their start. The first page forgot the cursor's earlier position, and ended before the pruned stamps.
- **Fix:** The cursor keeps its earlier position until it has reached it again.
- **Rejected option, not measured:** Omitting the pruned events from the first page does not suffice, because the pruning can overtake the second.
- **Cost:** A cursor has a few more bytes meanwhile.
- **Tests:** `events::tests::keeps_a_cursor_valid_while_it_repeats_the_events_before_a_recovery`.
