# B667: long polls made a node refuse landings

- **Status:** fixed. The fix of B476 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** Beside many long polls, landings got 503 in 4 of 6 runs.
- **Cause:** A consumer's own reads of the event logs took peer connections up to the limit of transfers, which is above that of landings.
- **Fix:** Those reads have a limit between that of long polls and that of landings. The script then passed 3 of 3 runs, against 1 of 3.
- **Failed attempt:** Two tests with idle long polls passed without the fix, because the caches answered them.
- **Cost:** Such reads are refused at five eighths of the connections.
- **Tests:** `request_resources::lands_beside_consumers_that_read_the_event_logs_individually`.
