# The baseline

The tag `baseline` is commit `48006e3d5c89e05f69033a5353cb1816f306e101`: the first version that runs the main job end
to end. It has a fixed cluster map, so it neither detects a restored disk nor rebuilds a lost one.

## Against the later version and stock Git

One benchmark alternated `baseline` and `8e499a1` three times on an otherwise idle 32-core AMD EPYC VM with one disk,
with the later generator for both. Stock Git 2.47 ran in each `baseline` round, unreplicated and without site delays.
Each cell has the three runs, and times are in ms. In the first `baseline` run the host withheld 79 s of CPU, against
2 to 18 s in the other runs. No run had a wrong answer.

| measure | `baseline` | `8e499a1` | stock Git |
| --- | --- | --- | --- |
| Offered pushes/s and reads/s, all answered | 400 and 40,000 | 400 and 40,000 | 40 and 400 |
| Whole push p50, east | 5.3, 4.8, 4.7 | 5.0, 5.0, 5.1 | 169, 179, 194 |
| Whole push p99, east | 11.5, 6.5, 6.3 | 6.6, 6.6, 6.7 | 210, 281, 243 |
| Slowest push, east | 22, 20, 13 | 12, 12, 13 | 222, 396, 275 |
| Whole push p99, far | 60.4, 55.6, 54.8 | 55.6, 55.0, 55.3 | |
| One-ref `ls-refs` p99, east | 4.7, 2.7, 2.5 | 2.9, 2.9, 2.9 | 10.1, 10.3, 11.0 |
| Cores of one node | 2.10, 2.15, 2.10 | 1.72, 1.75, 1.80 | |
| POSTs answered per second, of 12,000 offered (Git: 150) | 4,114, 4,808, 4,695 | 11,744, 11,767, 11,745 | 104, 103, 82 |
| Their p99, east | Timeouts | 45, 55, 134 | 4,293, then timeouts |

The POST rates leave out the pushes above 64 KB, about 1.5%.

The main job's latency did not improve: the baseline was already at two round trips and one sync. The later work
raised the push capacity by 2.5 times and cut the main job's CPU by 17%.

## Against `5c619a5`

The same method, three alternating runs with the later generator. The host withheld 157 s of CPU in the first `baseline` run and 24 s in the first
of `5c619a5`. The capacity of `5c619a5` is from the next benchmark on the same kind of machine, with 16,400 offered for 10 s instead of 16,000 for 5 s.

| measure | `baseline` | `5c619a5` |
| --- | --- | --- |
| Whole push p50, near | 5.6, 4.7, 4.7 | 5.2, 4.9, 5.0 |
| Whole push p99, near | 17.3, 6.4, 6.4 | 9.0, 6.4, 6.7 |
| Whole push p99, far | 67.6, 55.0, 55.0 | 56.6, 55.0, 55.6 |
| Lookup p99, near | 7.8, 2.5, 2.5 | 3.9, 2.7, 2.8 |
| Cores of the five nodes | 10.1, 9.6, 9.7 | 8.3, 8.1, 8.2 |
| POSTs answered per second at overload | 3,300, 4,560, 4,860 | 13,780, 15,920, 15,940 |

The main job's latency is unchanged, at 16% less CPU, and the push capacity is about 3.3 times the baseline's. One figure fell: one-commit fetches
went from about 5,700 to about 2,000 per core-second after each fetch began to run a barrier. That is the price of not serving a deleted repository; the two
were not compared in one benchmark. `push-capacity.md`, `write-once.md`, `read-capacity.md`, `maintenance-pacing.md` and `push-round-trips.md` have the
gains of the later changes.

## Against `c1f5c26`

The same method. The host withheld 2 to 12 s of CPU per round. The capacity of the later code is from another benchmark, at `893b146`, with 16,400 offered for 10 s.

| measure | `baseline` | `c1f5c26` |
| --- | --- | --- |
| Whole push p50, near | 4.9, 4.8, 4.9 | 4.9, 4.7, 4.9 |
| Whole push p99, near | 6.9, 6.6, 8.8 | 7.1, 6.5, 6.7 |
| Whole push p99, far | 55.8, 55.6, 56.3 | 54.8, 54.8, 54.8 |
| Lookup p99, near | 2.8, 2.6, 3.2 | 2.9, 2.9, 2.9 |
| Cores of the five nodes | 10.1, 10.0, 10.0 | 8.4, 8.2, 8.4 |
| POSTs answered per second at overload | 4,680, 4,470, 4,310 | 16,040, 15,950, 15,630 |

The healthy main job has the baseline's near latency at 17% less CPU, and the push capacity is 3.5 times the baseline's. The gains since `5c619a5` are in the
faults, the interference and the rebuilds: `returning-replicas.md`, `push-interference.md`, `isolation.md`, `large-rebuilds.md`, `small-fetches.md` and `long-run.md`.

At 400,000 lookups/s, that benchmark had a near p99 of 67 to 360 ms, which looked like a regression. On the next host, three alternating runs showed none:

| version | near p99 |
| --- | --- |
| `6f4195d` | 34, 12, 12 |
| `c1f5c26` | 28, 17, 12 |
| Without the hot threads | 24, 19, 14 |
| Without the allocator's immediate purge | 13, 16, 11 |

## What each change gained by itself

| change | gain | entry |
| --- | --- | --- |
| Event queue, frame threads, admission, cheaper handshakes | From a collapse at 8,000 POSTs/s to about 10,500 answered; not separated further | `replica-threading.md` |
| Barriers every 500 µs | 15% of a node's CPU in the main job, for 0.2 ms at the median | `trade-offs.md` |
| Exact, parallel peer transfers | Catch-up after a 30 s pause in 0.7 s; it was 8 s on a loaded machine | `peer-transfer.md` |
| Indexer changes | 31% of the indexer's CPU | `cleanup-and-storage-cost.md` |
| Ref names inline | At 12,000 POSTs/s, near p50 from 69, 21, 20 to 18, 17, 16 ms, and p99 from 190, 59, 53 to 46, 52, 49 ms | |

## Tried without a gain

A profile on a loaded machine showed a third of a node's samples in faults on huge pages. Three runs each at
12,000 POSTs/s, with a near p50 of 16 to 18 ms by default:

| allocator setting | near p50 | main job |
| --- | --- | --- |
| No transparent huge pages | 34 to 50 ms | p99 6.6 to 6.9 ms against 6.4 to 6.7; 290 MB resident against 410 |
| Free memory returned after 10 s | 15 to 19 ms | Not run |

So the faults belong to the warm-up, and the defaults stay.

With the data on tmpfs, 12,000 POSTs/s had a near p50 of 40, 29 and 65 ms, against 189, 51 and 77 ms on the disk
(`ef37f7e`). The disk, which five nodes write at about 1 GB/s at that rate, is therefore part of the limit but not all
of it.
