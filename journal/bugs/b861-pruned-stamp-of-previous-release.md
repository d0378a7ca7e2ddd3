# B861: the early pruning of one node of 0.7.0 expires cursors after the upgrade

- **Status:** open. It is the remainder of B770.
- **Finder:** an independent tester (a model).
- **Symptom:** One node of 0.7.0 prunes early, by a fast monotonic clock or a short `event_retention`. All nodes then run 0.8.0, and two others reboot with intact disks. A cursor from before that pruning gets 410.
- **Cause:** A seat copy inherits the highest pruned stamp of its sources, and the stored stamp does not show whether a majority has proven it.
- **Rejected option, not built:** Ignoring a stamp of 0.7.0 skips an event silently if that node was its only holder among the sources.
- **Tests:** The expected failure `events_0_8/pruned_stamp_of_previous_release_expires_cursors`.
