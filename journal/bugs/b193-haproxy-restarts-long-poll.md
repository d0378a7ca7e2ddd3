# B193: behind HAProxy, a long poll restarts its wait (open)

- **Finder:** an independent tester (a model), as a lead. A model reproduced it.
- **Symptom:** With `wait_seconds=8` and a node that was killed after 6 s, the correct answer came after 14 s.
- **Cause:** HAProxy repeats the request byte for byte, so the next node cannot know how long it has waited.
- **Failed attempt:** Without that retry the poll got 502 after 6 s, which is worse.
- **Not tried:** A header with the start time would let the balancer's clock end polls early. A second frontend that computes the remaining time would double the connections.
- **Test:** `tests/known_bugs/run B193`.
