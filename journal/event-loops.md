# Event loops own the replicas

A replica runs on a peer loop, which also has the peer sockets and the timers. Client threads and the log thread only queue events. A peer loop with a backlog
passes its replicas to a replica loop, and a replica with a backlog of its own gets a blocking thread that works in cycles. This replaced the work-stealing frame runtime, the timer
thread and the write rate thresholds.

## Problem

A trace of the standard load put 2.4 ms of a 5.5 ms median push into 15 hand-overs between threads and processes. On an idle 32-core VM each took
60 to 150 µs at the median and 0.6 to 1 ms at the p99, also without any reads. Waking and sleeping was 28% of the nodes' samples, and the nodes used 10 cores.

## Who runs the replica

Two runs of 6 s each on that VM, small repository, HTTP, without LTO and with the trace. Latencies are the near whole push in ms.

| design | p50 | p99 | cores of five nodes |
| --- | --- | --- | --- |
| 8affc08: two work-stealing frame threads, a timer thread; any thread runs an idle replica | 5.9, 5.5 | 10.9, 8.1 | 10.3, 10.1 |
| Two single-threaded peer loops with a timerfd | 7.2*, 5.5 | 14.9*, 8.2 | 9.7, 9.8 |
| One peer loop | 5.6, 5.5 | 10.3, 8.3 | 9.4, 9.3 |
| The same, and the log thread only signals | 5.2, 5.4 | 10.3, 7.7 | 8.9, 9.1 |
| The same, and client threads only signal too (chosen) | 5.2, 5.2 | 13.0, 7.8 | 8.8, 8.8 |

The host withheld 40 s of CPU time around the run marked *, and the p99 of each first run is mostly noise.

Wrong guess: that the two added wakeups would cost 0.1 ms. The replica's state and the peers' sockets stay in one core's cache instead, and the stages
around them became shorter by as much.

## Capacity

Answers per second of 16,000 offered POSTs/s, alternately with the version before the event loops. Each row had a VM of its own.

| a replica with a backlog | before | this variant |
| --- | --- | --- |
| Runs batch after batch on a shared loop, which leaves only the flush to another | 13,900, 14,400 | 11,100 to 13,600 in four runs |
| Runs in cycles of 0.5 ms on a shared loop, with an output loop (9156c5a) | 13,700, 13,000, 13,700 | 11,600, 10,400, 10,300 |
| The same, with two peer loops | | 11,600, 11,100, 11,400 |
| The same, with cycles of 1 ms | | 11,900, 10,700, 10,800 |
| The second row, but it stays on the thread of a large step while events wait | 14,700, 14,500, 15,400 | 11,600, 12,100, 12,400 |

A shared loop must pass each large step to a blocking thread, and the blocking threads' CPU time doubled: while a replica is behind, its barriers count as large. That is
the likely cause, but the last row did not confirm it. A busy replica therefore has a thread again, which runs every step in cycles as before. **The capacity of that final
combination was not measured.**

## The cost of the reads

Without reads, the five nodes used 1.9 cores; the 40,000 reads/s added about seven. Two runs of 5 s each on a second VM of that kind, with the event loops
and the client loops of [scheduler.md](scheduler.md). From the third row on, the loop with the lasting connections accepts no new ones.

| variant | push p50 | push p99 | lookup p99 | cores | decision |
| --- | --- | --- | --- | --- | --- |
| 8affc08 | 5.3, 5.4 | 7.7, 7.5 | 3.2, 3.2 | 10.2, 10.2 | |
| Event loops | 5.0, 5.3 | 6.9, 7.9 | 3.2, 3.4 | 8.4, 8.9 | |
| New connections avoid the loop with the lasting ones | 5.3, 5.3 | 7.4, 7.3 | 3.4, 3.3 | 8.7, 8.8 | No gain |
| Barriers 1 ms apart instead of 0.5 ms | 5.2, 5.3 | 7.0, 7.5 | 3.5, 3.7 | 7.8, 8.1 | Kept, from four reads per barrier |
| A loop that only reads polls its sockets every 0.4 ms | 5.2, 5.2 | 7.2, 7.1 | 3.5, 3.6 | 8.4, 8.4 | |
| Both | 5.1, 5.1 | 7.1, 7.3 | 3.9, 3.8 | 7.3, 7.2 | The polling was dropped: 0.3 ms more for each read, and a mode that mixed connections defeat |
| Both, and time slices of 0.1 ms | 5.3, 5.5 | 7.6, 8.2 | 4.1, 4.1 | 7.8, 8.1 | No gain, although the hand-overs' p99 is about one default slice |
| Both, and two accepting loops instead of five | 5.5, 5.6 | 8.0, 8.2 | 4.3, 4.3 | 8.2, 8.6 | Worse; `perf` ran beside it |

The polling was a sleep in tokio's `on_thread_park`.
