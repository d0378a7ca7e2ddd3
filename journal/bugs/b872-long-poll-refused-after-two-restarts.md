# B872: a proxied long poll is refused after two successive restarts (open)

- **Finder:** an independent tester (a model), in the fix of B608, which caused it.
- **Symptom:** It gets `no quorum` when its second replica is killed or paused within 5 s of the first, which is ready again.
- **Cause:** A node stays in `LostNodes` if another loss follows within `RELATED_LOSS_INTERVAL`, even if it answers again.
- **Failed attempt:** Deleting that rule passed the script, but let a landing reach every replica whose connection breaks while it answers probes, which `landing::tests::passes_a_change_to_no_third_replica_after_two_have_disconnected` forbids.
- **Left to try:** Exempting only long polls from the rule.
- **Test:** `tests/known_bugs/run B872`.
