# Read capacity and overload

## Problem

The target is 400,000 ref reads/s on one repository, with five nodes and the generator on one 32-core machine. The
machine answered 388,000 to 399,000 lookups/s only when saturated, with a near p99 of 211 to 680 ms. Pushes waited in
the same queue as the reads, no read was ever refused, and idle connections could take every slot.

## The limit

One read is a `send` and a `recv` on each side. On loopback each `send` also runs the receiver's TCP input, and moves
the cache lines of its socket to another core. In profiles of this machine that costs 10 µs per side with the cores
otherwise busy, and 15 to 17 µs at 400,000 reads/s, so the kernel alone takes 8 to 13 cores. No kernel function has a
tenth of that. The far site also keeps about 2,200 connections in flight, which do not fit a core's cache.

## Changes

| change | reason |
| --- | --- |
| A connection moves to a reader thread after four consecutive reads, and back at any other request | A reader thread has its own event loop and steals no work. Moving every connection to such a thread was not built: a push validates its pack on its thread, and needs work stealing. |
| Reader threads run a `LocalSet` | A barrier wakes many tasks from another thread. A `LocalSet` makes one system call for all of them. |
| The reads that are ready on a thread form one read of the replica | Each read had opened the repository, queued an event and cloned the snapshot, all through shared cache lines. A batch waits for the undecided updates of all of its refs, so it has about 32 selectors at most, and no directory listing. |
| Barriers are 1 ms apart instead of 500 µs when one carries 24 selectors | Barriers, their replies and the delay proxy took about 4 cores. |
| One periodic scan replaces a header timer per request; small bodies skip the memory budget; small responses use `send` | Each was about 1% of a profile. Not measured alone. |
| The generator has 10 read threads instead of 20, which poll every 200 µs | 10.3 cores fell to 7.3 to 8.1. |

## Measurements

Single runs of 4 or 5 s at 400,000 lookups/s and 400 pushes/s, on an otherwise idle 32-core VM. The CPU is that of
one near node, and the latencies are in ms at that site. In the runs marked * the host delayed the virtual CPUs by
more than 1 s in all, which raises the p99 more than most options do. The reference has three reader threads per node and nine
generator threads, and still includes the two attempts in the first item of "What failed".

| variant | node cores | read p50, p99 | whole push p99 |
| --- | --- | --- | --- |
| Reference | 2.97, 3.10*, 3.28* | 3.7, 7.7; 4.1, 91*; 16, 334* | 8.9, 9.5*, 23* |
| Without combined reads* | 3.25 | 4.6, 23 | 12 |
| Without the longer barrier interval* | 3.26 | 7.6, 240 | 13 |
| With both, in the run after those two, and without opening connections in advance* | 3.06 | 4.1, 14 | 9.3 |
| Reader threads do not sleep between polls | 3.06 | 3.9, 17 | 9.5 |
| Two reader threads | 2.71 | Saturated; the far site answered 64,000 of 80,000 | 9.5 |
| Twelve generator threads | 3.01 | 4.3, 20 | 9.5 |
| Reader and generator threads at nice 5 | 3.00 | 3.7, 24 | 9.2 |

Combined reads and the longer interval thus each save about 6% of a node's CPU, which is near the noise. The row with
two reader threads shows the isolation: reads waited up to 1.7 s in the generator, and pushes did not notice.

The final code (ca5cbac) ran three times, alternately with single runs of 703bcf0, which precedes these changes. The
host was busy, and delayed the virtual CPUs by 4 to 14 s per group of runs. Both versions were saturated on it.

| 400,000 offered | version | answers/s | near read p99 | near push p99 | cores: nodes, generator |
| --- | --- | --- | --- | --- | --- |
| Lookups | Before | 343,000 | 1,729 | 110 | 17.0, 10.5 |
| Lookups | After | 391,000, 402,000, 402,000 | 389, 418, 387 | 17, 14, 14 | 16.6, 8.7 |
| `ls-refs` | Before | 292,000 | 2,507 | 131 | 17.1, 9.5 |
| `ls-refs` | After | 361,000, 394,000, 395,000 | 1,360, 479, 545 | 18, 17, 20 | 17.1 to 17.6, 8.7 |

The target of 5 ms at this rate is missed. On a quiet host the lookups fit, with a near p99 of 8 to 24 ms, but the reader
and generator threads are over 80% busy and recover slowly from any delay. In one profile at this rate, the
kernel had 13 of the 21 cores that those threads used. No run of `ls-refs` at this rate had a quiet host and the final thread counts.

## What failed

- **Sleeping 200 µs between polls on a busy reader thread** (commit 4afc4ff) was meant to save wakeups. At this rate a
  thread is rarely idle, and its CPU did not change. Opening the generator's connections in advance gained nothing either.
- **One generator thread per 45,000 reads/s** put the standard load on one thread, whose send lag raised the read p99
  from 2.8 ms to 8 and 84 ms. Low rates keep one thread per 20,000.
- **The first version of the combined reads aborted the node.** It chose to start a batch before opening the repository.
  If that waited, the connection could meanwhile move to the workers, where `spawn_local` panics. A write after four
  reads did it, and so did a read pipelined behind another request. The thread is now checked at the spawn.
- **A wrong guess:** that contended atomics were most of the user time. After their removal the profile is as flat as
  before, and its largest entries are cache misses: the allocator, the ref's tree node and the token's cache entry.

Not tried: `io_uring`, because entering the kernel is about 2% of the cost, and an HTTP parser of our own in place of
hyper, which with `http` and `bytes` is about 2.5 of the 14 µs of user time.

## Refusing reads

A refusal needs the same two system calls as an answer, so it costs more than half as much. A node that refused every
read above one delay would spend its CPU on refusals and answer almost nothing. The refused share therefore rises from
none at a queue delay of 50 ms to all at 400 ms. A limit on concurrent reads was not used, because the far site
needs thousands in flight when healthy.

The delay is that of an empty task, spawned from the main thread. It counts only if two in a row were slow and 128
reads ran before each, so a paused or starved process refuses nothing. A client with few connections keeps its queue
to itself: `refquorum bench` past saturation reports reads that found no free connection, and no refusals.

Single 6 s runs of `wrk` against one node with `worker_threads = 1` and a limit of 10,000 connections, on a shared
32-core VM, with eight commit creations on new connections:

| connections | version | reads answered, refused | read p99 | commit creations |
| --- | --- | --- | --- | --- |
| 9,000 | Before | 150,000, 0 | 860 ms | Seven of 113 to 765 ms, and one of 8 ms |
| 9,000 | After | 188,000, 50,000 | 936 ms | Seven of 5 to 14 ms, and one of 107 ms |
| 12,000 | Before | 173,000, 0 | 477 ms; 2,000 connections were never served | The first waited 4 s, until `wrk` ended |
| 12,000 | After | 96,000, 91,000, and 9,500 took over 2 s | 1.6 s | 0.2 to 1.6 s |

`wrk` ignores `Retry-After` and reconnects at once. Beyond the connection limit that fills the listen backlog, in
which pushes wait too.

## The tail at 400,000 reads/s

The kernel's scheduler statistics show the reader threads near saturation. Single 4 s runs on a 32-core VM, for one near node. The last column is the time
that the host withheld from the virtual CPUs in the whole run.

| reader threads, generator threads | reader threads running, and waiting for a core | read p50, p99 | generator's send lag p99 | withheld |
| --- | --- | --- | --- | --- |
| 3, 10 | 2.29, 0.21 | 3.7, 14 | 6.7 | 0.3 s |
| 3, 10 | 2.37, 0.43 | 14, 471 | 38 | 5.0 s |
| 3, 13, readers at nice 5 | 2.24, 0.67 | 42, 598 | 24 | 8.6 s |
| 4, 12, readers at nice 5 | 2.41, 1.38 | 42, 432 | 24 | 7.2 s |
| 6, 12, readers at nice 5 | 2.19, 3.28 | 120, 1,073 | 25 | 1.5 s |

At best, a reader thread runs or waits for a core 83% of the time, so it needs five times the length of a stall to recover from it. The generator's
send lag is half of that run's p99. More threads only waited longer for a core. No change followed.
