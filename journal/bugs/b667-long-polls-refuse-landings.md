# B667: long polls make a node refuse landings

- **Status:** open. The fix of B476 causes it, and reserving connections for landings has not ended it. Release 0.7.0 passed one run.
- **Finder:** an independent tester (a model).
- **Symptom:** Beside many long polls, landings got 503 in 4 of 6 runs.
- **Cause:** Not confirmed: woken polls probably take `Transfer` permits in `call_source_for_consumer`, beyond the limit of landings.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`. It does not fail in every run.
