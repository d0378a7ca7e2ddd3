# B600: a node that returned after a recovery served discarded events

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** Two paused nodes had a commit that `cluster recover` discarded. After their return, a consumer got its event, behind those of the new incarnation.
- **Cause:** The removal of a group deleted its rows, but not its events in memory. The node served them under its new occupancy.
- **Fix:** The removal also removes these events. The cache of creation names has the generation in its keys.
- **Rejected option, not measured:** Filtering by generation would also drop the earlier events that the recovery has kept.
- **Cost:** None.
- **Tests:** The integration test `events::node_that_returns_after_a_recovery_serves_no_discarded_event`.
