# B1006: the history and the events omit most oids of a batch of landings

- **Status:** open, without an attempt. It is the design of release 0.7.0, and no data is lost.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** Of 16 concurrent landings with one token, each got 201 and an oid. The history and the events had 2 of those oids. The branch reaches all of them, but a consumer that waits for its oid never gets it.
- **Cause:** A batch is one transaction. Its entry has `landings` only if the tokens differ, and its event has only the last oid.
- **Promises:** The history and the feed report the values of a ref, and the branch has never had the other oids: no read returns one. The manual of 0.7.0 says that the history has one entry per batch, and was silent on its events. A consumer cannot rely on one oid in any case, because it must ignore an event whose version it has passed. It has to test whether the event's oid reaches its own.

| Option, none built | Obstacle |
| --- | --- |
| One transaction per change | Each change of a branch would take a round trip between sites. |
| Always store `landings` | `history --show-tokens` of 0.7.0 prints one line for each entry, and would print up to 129 for the batches of one token. Each change would add 38 bytes and its subject to the history. |
| Add `landings` to the event | A replica that merges a value has no transaction. The list would be absent after the same faults as `subject`, unless the register stored it, so a consumer would still need the test above. |

- **Tests:** `tests/known_bugs/admitted_0_8/landed_oid_is_absent_from_history_and_events.py`.
