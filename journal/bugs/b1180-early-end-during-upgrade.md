# B1180: during the upgrade, the cluster's feed has `is_end` before an acknowledged commit

- **Status:** open, while fewer than three nodes of a group run 0.8.0.
- **Finder:** a developer (a model), as the remainder of [B772](b772-cluster-feed-ends-early.md).
- **Symptom:** The coordinator restarts without its unsynced event before another voter has learned of the commit. A page has `is_end` without that event, and a later page has it.
- **Cause:** A node of 0.7.0 settles no votes for a reader. `Page::has_reached` accepts all five logs instead, none of which has the event.
- **Rejected option:** Requiring three settled nodes would deny `is_end` to healthy clusters during most of the upgrade.
- **Test:** The expected failure is `sequences::events::cluster_feed_ends_after_the_update_of_a_restarted_coordinator_during_the_upgrade`. Its three voters exchange the `/read-event-log` messages of 0.7.0, but run today's code. It was not reproduced with that release.
