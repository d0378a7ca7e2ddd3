# B1006: the history and the events omit most oids of a batch of landings

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** Of 16 concurrent landings with one token, each got 201 and an oid. The history and the events had 2 of those oids. The branch reaches all of them, so no data is lost, but a consumer that waits for its oid never gets it.
- **Cause:** A batch is one transaction. Its entry has `landings` only if the tokens differ, and its event has only the last oid.
- **Options, none built:** Always store `landings`, and add that field to the event.
- **Tests:** `tests/known_bugs/admitted_0_8/landed_oid_is_absent_from_history_and_events.py`.
