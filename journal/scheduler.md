# One scheduler

**Conclusion.** Each event loop gives the flows (a repository's reads, or its writes) equal measured time, one semaphore type divides what requests hold, and
queue delay refuses. Fair queueing alone isolated worse than the hot threads that it replaced, because requests also wait for cores. It needed two additions:
separate loops for new and for lasting connections, and a pause of backlogs while the loop waits for a core. Beside another repository's reads, the main job then stays
within twice its latency on nodes with their own cores. Beside its pushes it does not: the push p99 is about five times, where it was 10 to 15 times.

## Problem

Fifteen gates each had a rule of their own. Hot repositories were found with fitted costs of 40 and 800 µs per request, and moved, with their connections, to a second
set of threads ([isolation.md](isolation.md)). A connection that a load balancer shared took other repositories into the hot queue.

| | Before | After |
| --- | --- | --- |
| Threads for requests, with `worker_threads = 6` | 18 | 12 |
| Gates that this change touches | 15 | 5, of two types |
| Refusal rules by time | 4 | 2 |
| Numeric constants in their files | 48 | 34 |

## Design

| Mechanism | Reason |
| --- | --- |
| An executor is one task of its runtime, and charges each poll's elapsed time | A request on an idle node runs in the poll that has read it. Bytes are charged through the time of their writes, each of at most 256 KiB. |
| Tasks that have not yet read a request come first, up to four fifths of the time | The backlog then waits behind the parser, under its own flow. Without the bound, immediate retries of refused requests would take all the time. |
| A flow continues started requests before it starts others | A push passes the loop several times, and would otherwise wait in the backlog at each. |
| Queue delay counts the loop's own time | A paused process refuses nothing when it resumes. |
| A semaphore serves the flow that holds least, and lets it hold four times what stays free | Holding time is the charge. A new flow finds a permit without waiting for a long request to end. |

The memory budget was already one. The storage's pacers and `copy_rate` were left as they are: a shared budget could let packing starve the index's compaction,
and no long run was made to check that.

## Measurements

`bench isolation` with phases of 3 s on idle 32-core VMs, three runs each, as near p99 in ms. The first two rows of each table alternated on one VM, and the
others ran on a second one, with the replicas on event loops. The last variant was chosen, but with 12 MiB of pushes in flight, which is the earlier limit and
lets a burst drain sooner. Its bound on pauses, described below, also came after these runs.

Two cores per node, 200 pushes/s and 4,000 reads/s. Alone, a push took 5.5 to 7.0 and a read 2.5 to 3.1.

| Variant | Beside 300,000 lookups/s: push | read | answers/s | Beside 14,000 POSTs/s: push | read | answers/s |
| --- | --- | --- | --- | --- | --- | --- |
| Hot threads (66e84d9) | 12, 9.8, 10 | 5.0, 4.4, 4.7 | 147,000 to 161,000 | 87, 57, 83 | 51, 37, 34 | 5,700 to 6,000 |
| Fair queueing alone (0b5d297) | 17, 17, 14 | 8.3, 7.0, 6.8 | 186,000 to 227,000 | 126, 93, 100 | 86, 84, 66 | 6,800 to 8,800 |
| With pauses of 2 times the wait | 15, 12, 14 | 7.3, 6.5, 6.8 | 195,000 to 211,000 | 67, 60, 61 | 67, 61, 57 | 6,200 to 6,700 |
| With separate loops | 12, 8.5, 7.7 | 4.5, 4.7, 4.2 | 132,000 to 160,000 | 130, 70, 147 | 97, 51, 85 | 6,900 to 8,900 |
| With both | 8.6, 9.1, 8.0 | 3.7, 4.1, 3.9 | 153,000 to 168,000 | 53, 59, 94 | 47, 45, 55 | 6,100 to 6,900 |
| Both, 4 times the wait, 4 MiB in flight | 8.0, 8.9, 7.9 | 4.2, 4.4, 4.1 | 136,000 to 158,000 | 30, 29, 28 | 33, 37, 19 | 4,900 to 5,200 |

Beside 16 clones, pushes took 20, 12, 15 and reads 7.5, 7.1, 6.2 with hot threads, and 13, 14, 13 and 6.3, 6.7, 5.9 with fair queueing alone.

The standard load, with all cores shared. Alone, a push took 6.4 to 7.8. The generator's reads were late by 5 to 230 ms, so their latency is omitted.

| Variant | Beside 700,000 lookups/s: push | answers/s | Beside 30,000 POSTs/s: push | answers/s |
| --- | --- | --- | --- | --- |
| Hot threads | 31, 31, 22 | 282,000 to 314,000 | 118, 74, 232 | 7,100 to 8,400 |
| Fair queueing alone | 95, 107, 85 | 253,000 to 285,000 | 216, 206, 215 | 11,700 to 13,300 |
| With separate loops | 14, 11, 10 | 258,000 to 270,000 | 94, 92, 78 | 12,200 to 12,900 |
| And pauses of 2 times the wait | 14, 12, 11 | 236,000 to 269,000 | 43, 50, 52 | 10,200 to 11,200 |
| 4 times the wait, 4 MiB in flight | 13, 11, 11 | 242,000 to 256,000 | 59, 67, 40 | 10,000 |

Separate loops cost a lone repository nothing at 14,000 POSTs/s: 50, 57, 51 against 48, 55, 48. At 400,000 lookups/s of one repository, its pushes took 11 instead of 52 to 62,
and its reads 70 to 184, with up to 0.2% of them missed at a timeout of 2 s. With hot threads those were 14 to 18, and 225 to 651.

Combined reads stay. Without them, 300,000 lookups/s took 15.6 to 15.8 cores instead of 15.0 to 15.1, and the median push 7.9 ms instead of 6.2. Up to 90,000/s they made no visible difference.

## What failed

- **A wrong guess:** that precedence for the replicas would keep their queues short, so that nothing had to replace the limit by latency. The cores saturate first.
- **Equal time for unread requests and for the flows** left the backlog among the unread ones: on one core, the main job's median read took 100 ms beside hot pushes.
- **Charges were forgotten whenever no flow had a waiting task.** A flow of expensive requests then never lost its credit, and its backlog stayed unclassified.
- **Refusal by a flow's own delay alone** collapsed under Zipf traffic on 100 nodes: 279,000 of 450,000 reads/s were answered, and the rest mostly timed out. No small flow has a
  backlog of its own. Refusing every read above a shared delay of 50 ms, on five one-core nodes at several times their capacity, cut the timeouts from 11,347 lookups and 69 pushes
  to 520 and none, but also the answered lookups from 3,100 to 1,700 a second (single runs, shared machine). The refused share therefore rises gradually, as it did before the
  scheduler. That has not been run on 100 nodes.
- **Pauses that added up** starved a flow: at 12 times the wait, on one core, 5 reads a second were answered in time. Other flows' waits kept extending the pause.
  A pause is now never extended, and lasts at most 40 ms.

## Clients that have gone, and slow ones

A closed connection looks like a half-closed one, so a request is dropped only when it is also 1 s old. The kernel's `TCP_INFO` gives that age, including the time in the
listen backlog and a pause of the process. A newly accepted socket is read before the event loop reports its end, so its first request asks the kernel.

A slow reader was cut off because a full socket accepts a byte only after it has sent a large part of its buffer. The write timeout now starts from the last segment that the kernel sent.

With a site paused for 4 s at 7,500 POSTs/s, no push that was sent after its return was missed, before or after these changes. Pushes through the other site took 297 to 387 ms
at the p99 in the next 3 s before, and 305 to 315 after. A returning node's proxied pushes have since got a flow of their own, which was not measured. Catch-up is not paced.
