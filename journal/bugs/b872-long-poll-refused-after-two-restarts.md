# B872: a proxied long poll is refused after two successive restarts

- **Status:** fixed. No release has it.
- **Finder:** an independent tester (a model), in the fix of B608, which caused it.
- **Symptom:** It gets `no quorum` when its second replica is killed or paused within 5 s of the first, which is ready again.
- **Cause:** A node stays in `LostNodes` if another loss follows within `RELATED_LOSS_INTERVAL`, even if it answers again.
- **Failed attempt:** Deleting that rule passed the script, but let a landing reach every replica whose connection breaks while it answers probes, which `landing::tests::passes_a_change_to_no_third_replica_after_two_have_disconnected` forbids.
- **Fix:** A long poll is exempt from that rule. A lost node leaves its list only by answering a probe, so a fatal poll still has at most two replicas down at once.
- **Test:** `failover::long_poll_continues_after_successive_restarts_of_two_replicas`.
