# B861: the early pruning of one node of 0.7.0 expires cursors after the upgrade

- **Status:** open, and given up. It is the remainder of B770.
- **Finder:** an independent tester (a model).
- **Symptom:** One node of 0.7.0 prunes early, by a fast monotonic clock or a short `event_retention`. All nodes then run 0.8.0, and two others reboot with intact disks. A cursor from before that pruning gets 410.
- **Cause:** A seat copy inherits the highest pruned stamp of its sources, and the stored stamp does not show whether a majority has proven it.
- **Rejected option, not built:** Ignoring a stamp of 0.7.0 skips an event silently if that node was its only holder among the sources.
- **Why the stored state cannot be repaired:** The three holders of an event may have been the node that pruned and the two rebooted ones, whose disks can be older images. The event is then lost, and the two other logs look the same as if it had never existed.
  The 410 is thus a refusal of an unprovable answer, and skips nothing. With three sources, a seat copy has the same two cases.
- **Untried:** A copy from all four other voters could inherit the second highest stamp. That helps only while all are reachable, and makes every copy wait for the far site.
- **Tests:** The expected failure `events_0_8/pruned_stamp_of_previous_release_expires_cursors`.
