# Isolation of a hot repository

## Problem

A repository at overload delayed the others by its whole backlog. The first measurement also saturated the machine, so
this one gives each node two cores and the generator the others; the command is in `docs/benchmarks.md`. The measured repository
gets 200 pushes/s and 4,000 reads/s. The hot one has its own generator threads and connections, in the same process.

The backlog waited in three places: the queues of the reader threads and workers; the frame threads, links and log, through
384 pushes in flight per node; and the kernel's run queues. Beside the hot pushes, the mean sync of the log rose to 2 ms, and more than one
worker was waiting for a core on average.

## Design

| mechanism | reason |
| --- | --- |
| Sampled rates mark a repository's reads or writes as hot, and its connections move to a second set of threads | The kernel shares the cores between the sets, and each has its own queue delay and refusals. |
| While a repository with hot writes competes with another, its pushes in flight follow their latency | Frames, links and the log serve in order of arrival, so only the sender can keep their queues short. A repository that is alone has no such limit. |
| Quotas per repository for fetches and streamed responses, and a share of the proxied requests | One repository could take every permit, and the others were refused. This was found by reading, and has no measurement. |

## Measurements

Phases of 3 s on an idle 32-core VM. Latencies are in ms at the slower near site. The lists of three alternated, on one build with temporary switches.
Without an added load, the p99 was 5.0 to 6.3 for a push and 2.3 to 2.6 for a read.

| load on the hot repository | variant | others' push p99 | others' read p99 | hot answers/s |
| --- | --- | --- | --- | --- |
| 300,000 lookups/s | Before | 6.0, 8.5, 6.9 | 51, 50, 57 | 198,000, 186,000, 185,000 |
| | Hot threads | 8.8, 8.7, 8.3 | 3.3, 3.8, 3.3 | 197,000, 177,000, 219,000 |
| 14,000 POSTs/s | Before | 963, 840, 844 | 181, 157, 279 | 9,100, 9,000, 9,600 |
| | Hot threads alone | 100 | 73 | 10,500 |
| | And the limit, with a tolerance of 9 ms (chosen) | 40 | 20 | 7,200 |
| | With 3 ms | 25, 26, 17 | 26, 13, 8.3 | 3,400, 3,500, 3,800 |
| | With 3 ms, and the hot threads at nice 5 | 16 | 8.0 | 3,500 |
| 30,000 POSTs/s, all cores shared | Hot threads alone, at nice 5 | 277 | 130 | 14,600 |
| | 9 ms (chosen) | 46 | 12 | 13,000 |
| | 3 ms, on a busy host | 12 | 5.4 | 4,900 |
| 16 clones of 50 MB | Before | 12, 15, 14 | 5.6, 7.2, 8.3 | |
| | Responses over 4 MiB on the hot threads | 14, 12, 13 | 6.6, 6.8, 5.8 | |

A tolerance of 3 ms protects the others best, but takes 60% of the hot repository's throughput, and 9 ms takes 10 to 20%.

## What failed

- **Large responses on the hot threads** (commit 4e76dbd) gained nothing, and were removed. The clones already run at a low priority.
- **Hot threads at nice 5** (the same commit) yield to everything else on the machine. Alone at 400,000 reads/s, the median read took 42 and 490 ms, against
  14 ms at nice 0, all on a busy host. A process cannot raise a priority again without a privilege, so the hot threads keep the normal one.
- **Other scheduler settings**, without the limit, gave the others a push p99 of 44 to 293 ms in single runs, against 54 with nice 5 alone: time slices of 300 µs for the
  request, frame and log threads; the replica's thread at nice 0 to 10; the ordinary workers at nice -10. The last was best, and needs a privilege.
- **The first version ended the hot state after one window below the rate.** On a loaded machine the ordinary reader threads then refused reads, probably because
  a stall had returned the backlog to them. The state now lasts a second.

## Limits

A node detects contention from the requests that it serves itself, and needs about 40 reads/s or 2 pushes/s of other repositories for it. A connection
that carries several repositories shares the queue of its last requests. Large packs and clones have quotas, but no share of the links.
