# B463: a long poll expired its own cursor

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** With `event_retention=5s`, a poll of 40 s with a new cursor of an idle repository got 410.
- **Cause:** An idle feed read no log, so its positions fell behind the pruned stamps.
- **Fix:** A feed reads each log at least twice per maximum lag.
- **Rejected option, not measured:** Limiting `wait_seconds` by the retention would end a poll early.
- **Cost:** Five reads per 5 minutes for each repository that has a waiting consumer.
- **Tests:** The integration test `events::long_poll_of_an_idle_repository_outlasts_the_retention`.
