# B533: `events --follow` exited if an outage began in its first long poll

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** A follower resumed from its cursor file, and its node was killed within 20 s. It exited with 1.
- **Cause:** The first request is not retried, so that a wrong URL fails, but it waited for 20 s.
- **Fix:** The first request does not wait.
- **Rejected option, not measured:** Retrying the first request would hide a wrong URL.
- **Cost:** One more request at the start.
- **Tests:** The integration test `events::follower_waits_only_in_the_requests_that_it_retries`.
