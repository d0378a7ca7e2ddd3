# The load generator

The generator shares 32 cores with five nodes, must send 400,000 reads/s or 16,000 pushes/s, and must check every answer. A real `git push` costs 42 ms of CPU, so it speaks the protocol itself.

All figures are single 3 to 5 s runs on the 32-core development VM while builds ran beside them, so they are provisional. Unless stated, the server was a throwaway in-memory mock with five ports, one of them delayed by 25 ms.

## Checking reads without a global history

A recorded history of 400,000 reads/s is too large to check afterwards, and a snapshot of 20,000 lower bounds at the start of each listing is too slow. So each ref keeps its superseded values with the time at which the successor was confirmed, and a read is checked against its own send time when it completes. The current value also has an atomic hash, so the 30% of reads that go to `main` take no lock. A listing is a merge with the sorted table of refs.

This relies on a ref never getting the same oid twice. It does not check that a listing shows an atomic push entirely or not at all.

## What was slow

| problem | how it showed | change | result |
| --- | --- | --- | --- |
| `Command` forks instead of calling `posix_spawn` if `PATH` is set and the program name is relative | Against stock Git at 100 reads/s: send lag p99 132 ms, generator 2 cores, and the crate's tests took 70 s | Run Git's programs by absolute path | Tests take 3.5 s. This would have made stock Git look far slower than it is |
| zlib level 6 | `parse_lazy` was 43% of all samples at 16,000 pushes/s | Level 1 | 6.3 to 4.2 cores; send lag p99 0.17 ms |
| Descriptor table growth | Send lag p99 of 11 to 61 ms in most seconds at 250,000 reads/s; threads sampled in `expand_files` and `synchronize_rcu` | Open the highest descriptor at start, and 13 threads instead of 9 (not timed separately) | Send lag p99 0.4 to 0.9 ms from the third second; 7.2 to 9.5 cores |
| Overload became a reconnection storm | Offered 400,000 reads/s, 23,000/s were answered: requests got a connection just before their timeout, which then closed it | A request that waits half the timeout for a connection is a miss and is not sent | No request timed out in flight in the same test |
| Throughput counted by scheduled time | An overloaded site showed its full offered rate with a 3 s latency | Count answers in the phase in which they arrive | |

A wrong guess: the stalls were first blamed on the mock and on the builds. Rewriting the mock as one runtime per thread changed nothing.

## What remains

| load | generator cores | send lag p99 |
| --- | --- | --- |
| 40,000 reads/s and 400 whole pushes/s | 1.5 | 0.3 ms |
| 16,000 POSTs/s | 4.2 | 0.2 ms |
| 400,000 reads/s, with the mock overloaded | 12 to 14 | 3 to 10 ms |

A read costs 30 to 38 µs, against 16.5 µs for closed-loop `wrk` on the same mock. The profile is 76% kernel: `sendto` 45% (on loopback it runs the receiver's TCP input and wakes it), `epoll_wait` 16%, `recvfrom` 7%, `timerfd_settime` 4%. An open loop sleeps and wakes far more often than a saturated closed one. No user-space function has 2%. HTTP pipelining would divide the cost, but no real client does it. For read capacity, put the generator on other machines with `--shard`.

[read-capacity.md](read-capacity.md) has the later changes to the reads, and [listing-cache.md](listing-cache.md) those to the check of a long advertisement.
