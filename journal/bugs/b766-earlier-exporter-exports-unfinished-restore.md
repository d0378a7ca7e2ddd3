# B766: the exporter of 0.6.0 exports an unfinished restore

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** It exports a repository that is `restoring`, and exits with 0.
- **Cause:** From cluster version 7 on, the markers that it obeys are no longer written.
- **Options, none built:** Write those markers too, or refuse the reads of such a repository to a client that does not know `transfer_state`.
- **Tests:** `tests/known_bugs/run B766`.
