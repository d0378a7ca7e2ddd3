# Rounds on the reader threads

## Problem

The standard load took 9.6 cores, against a target of 5. In a profile of 10.5 cores, `reader` threads had 4.5, `frames` 4.0 and `timers` 0.5.
The nodes were scheduled 90,000 times a second: nearly once per read, and 42,000 times for frames and timers. Waking and switching threads was over a fifth of
the samples, and the rest was flat, probably because each wakeup finds cold caches. A read cost its thread 112 µs at this rate, and 29 µs at 60,000 per node.

## The limit

| part | estimate | cores |
| --- | --- | --- |
| 40,000 reads/s | a `recv` and a `send`, 14 µs in the kernel when batched | 0.6 |
| 1,000 barriers/s per node, to three or four peers | 32,000 frames/s at about 20 µs | 0.6 |
| 400 pushes/s | 1.3 ms | 0.5 |

## Design

| change | reason |
| --- | --- |
| Above 3,000 reads/s, a reader thread polls its sockets every 1.1 ms. Other threads still wake it. | A read waits for the next barrier anyway. The round also spaces the barriers, without the timer thread. |
| The reads of a round are submitted together, and a replica starts all reads of a batch in one step. | The first read, often a listing, sent the barrier and left the others to the next one. |
| Short reads use the fewest threads that stay below 70% utilization. | Each thread has its own rounds and barriers. |
| A response above 128 KiB moves to an inactive thread, which does not sleep. | It would delay all short reads, and send one socket buffer per round. Not measured alone. |

No safety rule changed. A read only starts later, and its barrier after that.

## Measurements

Release builds, alternately with 6e78c259, on a 32-core AMD EPYC VM: `bench --duration 4s --files 1000 --commits 50`. Times are the near median/p99 in ms.
The final code is 824f8dbb with three reader threads per node instead of four.

| load | build | node cores | read | whole push |
| --- | --- | --- | --- | --- |
| HTTP | 6e78c259 | 9.5, 9.7, 9.6 | 2.0/3.8, 2.0/3.0, 2.0/3.0 | 5.4/12.4, 5.7/7.7, 5.6/7.4 |
| | 824f8dbb | 5.9, 6.1, 6.2 | 2.5/3.9, 2.6/3.9, 2.6/3.9 | 5.4/7.4, 5.6/7.5, 5.6/7.7 |
| HTTPS | 6e78c259 | 10.8, 10.7, 11.0 | 2.1/4.9, 2.1/3.2, 2.1/3.3 | 8.1/14.6, 8.1/10.5, 8.5/11.0 |
| | 824f8dbb | 8.6, 8.2, 8.5 | 2.8/4.5, 2.7/4.3, 2.8/4.5 | 8.2/11.3, 8.1/10.6, 8.3/10.9 |

The saving costs a read 0.6 ms at the median and about 1 ms at p99. The target of 5 cores is missed.

Single runs on a shared machine separate the changes. They use 6bdaceda, which reads its parameters from the environment.

| variant | cores | wakeups/s |
| --- | --- | --- |
| Before | 10.5, 10.9 | 90,000, 93,000 |
| Joint submission alone, while the machine was overloaded | 9.4 | 80,000 |
| With the adaptive thread count, without rounds | 10.4 | 89,000 |
| With rounds of 1 ms, on a quiet machine and with one frame thread | 5.9 | 42,000 |
| With rounds of 1.1 ms, on a busy machine | 7.9 | 58,000 |

Without rounds, the other changes gain nothing beyond the noise. **The gain shrinks on a busy machine and over HTTPS.** The wakeup counts suggest that a second
thread becomes active there, whose rounds are not aligned with those of the first, which doubles the barriers. Aligning them is the next step.

### 400,000 reads/s

The target is missed, and the CPU time did not change: 16.3 to 17.0 cores for lookups and about 18 for `ls-refs`. These are p99 values.

| series | build | lookup | push beside it | `ls-refs` | its misses | push beside it |
| --- | --- | --- | --- | --- | --- | --- |
| 1; the host disturbed the first runs | 6e78c259 | 287, 259, 68 | 33, 16, 12 | 1,401, 1,155, 276 | 7, 12, 0 | 36, 27, 17 |
| | 6bdaceda, three threads | 709, 55, 28 | 25, 16, 14 | 1,868, 299, 266 | 7, 0, 0 | 35, 23, 19 |
| 2 | 6e78c259 | 48, 154, 45 | 13, 17, 14 | 455, 463, 897 | 0, 0, 0 | 24, 22, 28 |
| | 824f8dbb, four threads | 311, 69, 81 | 19, 18, 20 | 672, 152, 205 | 29, 11, 11 | 41, 20, 31 |

At 60,000 reads/s per node, the kernel has 48% of a reader thread, and waking the generator alone 13%. No user function exceeds 3%: `memmove`, the allocator,
the token cache and the ref tree have 2.5 to 4% each in all. Only a separate path for short reads, without hyper and futures, could remove much of that. It was not built.

## What failed

- **Starting a round when a barrier completes** (6bdaceda), after 1 to 1.5 ms, halves a reader's wakeups. It took 6.4, 5.8 and 5.6 cores, but reads took 2.9/4.5 to 3.1/5.0 over
  HTTP, which leaves no margin to the p99 target of 5 ms.
- **A rate threshold per thread** was unstable: with three active threads each fell below it, and without rounds the utilization stayed too high to remove a thread.
- **One frame thread instead of two** took 5.5, 5.9 and 5.2 cores in the same series. The gain is near the noise, and its cost at high push rates was not measured.
- **Four reader threads** did not help lookups, and delayed pushes.
- **Spacing a far replica's barriers by a ninth of its round trip** added over 2 ms to far reads in one disturbed run, and showed no gain.
- **A wrong guess:** that tasks and allocations made a read expensive at the standard rate. Wakeups did.

Not measured: the large repository, many repositories, and a few clients in a closed loop, whose rate falls as the latency rises.
