# B872: a proxied long poll was refused after two successive restarts

- **Status:** fixed before any release had it.
- **Finder:** an independent tester (a model), in the fix of B608.
- **Symptom:** It got `no quorum` when its second replica was killed or paused within 5 s of the first, which was ready again.
- **Cause:** A node stayed in `LostNodes` if another loss followed within 5 s, even if it answered again.
- **Fix:** An earlier lost node leaves the list whenever it answers a probe.
- **Cost:** A fatal request continues if its first replica answers again when the second fails. That was already so after 5 s.
- **Tests:** `proxied_requests::long_poll_continues_after_successive_restarts_of_its_replicas`.
