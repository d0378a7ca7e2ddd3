# B87: a slow link to one replica stalled the healthy nodes

- **Finder:** an independent tester (a model).
- **Symptom:** with 5 MB/s to the far replica and 30 pushes/s of 1.5 MB, the coordinator reached 1,056 threads, and 237 to 275 of 1,650 pushes were not acknowledged.
- **Cause:** the far replica began one download per push without a bound, and each held a thread of the pool that the source's clients use.
- **Fix:** a replica runs at most 32 fetches from one source. A pull that still waits when the coordinator disconnects is left to the catch-up. Peer transfers have their own thread pool. The same case now has 70 threads and acknowledges every push.
- **Rejected:** a limit at the source, which cannot tell a throttled seat copy from a push, so copies would have starved pushes. Refusing the excess, which would fail bursts between healthy nodes.
- **Cost:** more than 32 simultaneous large pushes through one node replicate in turns.
- **Test:** `slow_peers::slow_replica_has_a_bounded_number_of_downloads_and_catches_up`.
