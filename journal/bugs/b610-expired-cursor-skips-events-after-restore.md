# B610: an expired cursor skipped events after a recovery from backups

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** A cursor from before the loss resumed after the first events of the new generation had expired. It got neither them nor 410.
- **Cause:** The restored clocks were behind the cursor, and pruning up to the cursor's earlier position counted as harmless.
- **Fix:** A node stores the epoch of the latest recovery of which it has pruned an event, and a seat copy inherits it. The earlier position no longer applies once that epoch is newer than the cursor.
- **Rejected option, not measured:** The stamp of the recovery in the cluster map would have waited for `cluster upgrade`.
- **Cost:** One metadata key. The events that release 0.7.0 has pruned do not count.
- **Tests:** `events::tests::expires_a_cursor_once_an_event_after_its_recovery_is_pruned`.
