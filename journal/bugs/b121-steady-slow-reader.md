# B121: a steady slow reader was cut off

- **Finder:** an independent tester (a model).
- **Symptom:** a fetch that read 16 KiB/s ended after 4.2 of 33.5 MB.
- **Cause:** the timeout ran until the socket was writable again, which takes a third of a send buffer of 4 MiB.
- **Fix:** `TCP_NOTSENT_LOWAT` of 256 KiB makes the socket writable after 128 KiB.
- **Left:** a client must read about 128 KiB, or what its own kernel needs to reopen its window, in each `slow_client_timeout`.
- **Cost:** more wakeups for a large response; not measured.
- **Test:** `connections::keeps_the_connection_of_a_slow_but_steady_reader`.
