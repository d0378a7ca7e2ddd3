# B1015: a steady slow reader is disconnected

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** With a `slow_client_timeout` of 4 s, a client that read 10 KiB/s got 0.3 of 3 MB. With the default, that is any client below about 2 KiB/s.
- **Cause:** The timeout runs until the socket is writable, which takes 128 KiB. This is the remainder of [B121](b121-steady-slow-reader.md).
- **Options, none built:** At the timeout, compare the unacknowledged bytes of the socket with their earlier count.
- **Tests:** `tests/known_bugs/admitted_0_8/steady_slow_reader_is_disconnected.py`.
