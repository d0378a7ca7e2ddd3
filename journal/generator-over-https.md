# The generator over HTTPS, on the large repository

Latencies are in ms. Unless stated, five nodes of 9690fd9, the delay proxy and the generator shared an otherwise idle 32-core AMD EPYC VM, as root. "Withheld" is the time for which the host delayed the virtual CPUs in a whole run.

## Why it sent late

A client handshake took about 0.85 ms of CPU time, on the thread that sends. A read that found no idle connection opened one. During that handshake 17 more reads became due, and each opened one too. So any short delay of the server started a burst that sustained itself. On a busy machine it never ended: 13,210 descriptors were open, 95% of the reads missed, and the two read threads computed little but handshakes. Separately, one thread made all 800 handshakes/s of the pushes, and was 70% busy.

| change | reason |
| --- | --- |
| Keep-alive handshakes run on other threads, four at a time per pool; other requests take the next idle connection | Removes the feedback. The wait would be invisible in the send lag, so it is reported as `connection_wait`. |
| Connections for 250 ms are opened in advance | A stalled server still receives the offered load. |
| Ten push threads instead of one, four read threads instead of two | A push's handshakes stay on its thread, because another thread would add wakeups to its latency. |
| No P-384 key share | rustls generated one for every connection, and the server never chose it. |
| `SCHED_FIFO` for lightly loaded sending threads (removed; see below) | At nice -10, the read threads still waited 8.9 s for a core while they ran for 58 s. |
| The check for a clone's commit keeps and hashes no other object | The checks took 36 CPU-s for about 22 clones: nearly every pack was decoded up to a late commit, not one in 16. |
| Clones have constant intervals | Poisson arrivals gave 14 depth-1 and 4 blobless clones in one run of 20 s. That makes the nodes' CPU time vary between runs. |

The first four were measured only together, and so were the next two.

| repository | generator | send lag p99 | near push p99 | near read p99 | generator cores | withheld |
| --- | --- | --- | --- | --- | --- | --- |
| Small | 9690fd9 | 328 | 22 | 2,720 | 2.9 | 9 s with the next row |
| Small | First four changes | 0.40 reads, 0.72 pushes | 16 | 3.9 | 3.6 | |
| Small | All changes except `SCHED_FIFO` | 0.80, 0.77 | 18 | 4.7 | 3.6 | 9 s |
| Small | All changes | 1.14, 0.77 | 35 | 15 | 3.8 | 23 s |
| 300,000 files, 1,000 commits | 9690fd9 | 102 | 44 | 375 | 4.8 | 57 s |
| The same | First four changes | 1.9, 1.3; 1.6, 1.3 | 21; 21 | 8.7; 10 | 5.7; 5.8 | 40; 5 s |

## `SCHED_FIFO` distorts the measurement

The wrong guess was that a lower send lag always gives a more accurate latency. Ten pairs of 15 s runs on the small repository compared the generator of 1ca8a603 with the same binary whose `pthread_setschedparam` failed, which leaves nice -10. The order alternated, and each run had a new cluster. Each cell is nice -10 / `SCHED_FIFO`.

| protocol | nodes | withheld in the pair, s | near push p99 | near push median | near read p99 | send lag p99 of reads | node cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| HTTPS | 1ca8a603 | 0.5 | 13.1 / 24.8 | 9.0 / 10.5 | 3.0 / 10.4 | 0.26 / 0.17 | 9.5 / 8.8 |
| HTTPS | 9690fd9 | 4 | 13.5 / 22.5 | 9.3 / 10.1 | 3.3 / 9.1 | 0.32 / 0.17 | 9.7 / 8.8 |
| HTTPS | 1ca8a603 | 22 | 27.1 / 22.8 | 9.7 / 9.9 | 11.2 / 9.2 | 2.81 / 0.17 | 9.9 / 9.0 |
| HTTPS | 1ca8a603 | 56 | 16.0 / 43.0 | 9.4 / 10.9 | 4.5 / 30.0 | 0.59 / 2.19 | 9.8 / 9.4 |
| HTTPS | 9690fd9 | 72 | 34.6 / 30.0 | 10.4 / 11.2 | 14.3 / 12.1 | 3.74 / 0.59 | 10.2 / 9.3 |
| HTTPS | 9690fd9 | 78 | 15.5 / 68.6 | 9.9 / 13.3 | 4.4 / 54.3 | 0.77 / 7.62 | 10.0 / 9.4 |
| HTTP | 9690fd9 | 16 | 18.2 / 20.0 | 6.9 / 7.5 | 6.7 / 8.1 | 1.21 / 0.17 | 9.2 / 8.5 |
| HTTP | 9690fd9 | 38 | 22.4 / 20.5 | 7.3 / 7.7 | 10.9 / 8.9 | 3.21 / 0.18 | 9.4 / 8.6 |
| HTTP | 1ca8a603 | 56 | 29.1 / 20.2 | 7.2 / 7.7 | 12.5 / 9.1 | 3.49 / 0.25 | 9.2 / 8.5 |
| HTTP | 1ca8a603 | 64 | 33.8 / 22.7 | 7.7 / 7.7 | 16.1 / 9.6 | 4.45 / 0.82 | 9.4 / 8.8 |

In the two pairs on a quiet host, `SCHED_FIFO` raised the push p99 by 67 and 89% and tripled the read p99, with no sign of that in the send lag. It raised the push median in nine pairs, and lowered the nodes' CPU time by 4 to 9% in all ten. The mechanism was not profiled. Nice -10 alone keeps the send lag under 1 ms on a quiet host (0.6 for pushes), so it was chosen. On a busy host its lag exceeds 1 ms and every p99 rises with it, so the report identifies such a run.

## The released server

`bench --large --reuse DIR --warm-up 15s`, 30 s over HTTPS on a million commits, four runs, each after a restart of the nodes. No answer was wrong. These runs predate the removal of `SCHED_FIFO`, so they are no baseline for later ones.

| measure | runs |
| --- | --- |
| Push up to 64 KB, near p99 | 90, 73, 81, 69 |
| The same, far | 147, 154, 155, 142 |
| Push of any size, near p99 | 91, 74, 84, 69 |
| The same, far | 157, 157, 161, 147 |
| Near push median | 20, 19, 19, 17 |
| Ref read, near p99 | 344, 274, 301, 238 |
| Refused ref reads, of 1.15 million | 1,013, 744, 298, 306 |
| Near median of a depth-1 clone, s | 60, 58, 54, 52 |
| The same for a blobless clone, s | 12, 10, 10, 9 |
| Node cores | 21.6, 21.5, 21.9, 22.3 |
| Generator cores | 4.1, 4.0, 3.9, 3.8 |
| Send lag p99 of pushes | 0.57, 0.59, 0.59, 0.48 |
| The same of reads | 0.42, 0.48, 0.33, 0.18 |
| Largest send lag of 30 depth-1 clones | 84, 1.4, 2.8, 2.2 |
| Requests that waited for a connection | 0.4%, 0.3%, 0.4%, 0.1% |
| Withheld, s | 42, 30, 12, 2 |

So the send lag does not explain the tail. The server does not sustain one depth-1 clone per second: they accumulate, and longer runs will be worse. Few clones ended within the measured time, so the generator's cores exclude most of their checks.

## Higher rates

Single runs of 5 s on the small repository, with the first four changes. Every request was sent and answered.

| load | protocol | send lag p99 | near p99 | cores: generator, nodes |
| --- | --- | --- | --- | --- |
| 400,000 lookups/s and 400 pushes/s | HTTP | 4.6 | 39 | 8.1, 16.6 |
| The same | HTTPS | 16; 89% waited for a connection | 1,245 | 10.1, 17.2 |
| 4,000 whole pushes/s on 200,000 branches, no reads | HTTP | 0.86 | 21 | 2.5, 16.6 |
| The same | HTTPS | 4.2 | 114 | 6.8, 16.4 |

Over HTTPS, these rates need the generator on another machine.

## Bursts of connections at the node

A second generator opened about 10,000 connections in 1.5 s, three times, beside the standard load on the small repository. The near read p99 rose from 15 to 334, with 64 refusals, and the near push p99 from 35 to 45, while the send lag stayed at 0.7. This is one run on a busy host, and the second generator also sent some reads. A node computes handshakes on its request workers, without a limit. That is unchanged.

## The setup

Single runs on a busy 32-core Xeon VM.

| packs | import time per 100,000 commits |
| --- | --- |
| Thin, 20,000 commits each | 80 s |
| Thin, 125,000 commits each | 45 s for the first, about 90 s for the second |
| The same with no external delta base for a tree | 43 and 68 s |
| 200,000 commits and the whole tree that they start from (chosen) | 26 s |

The wrong guess was that external delta bases, which a node resolves on one thread, were the cost. A profile showed 88% of the validation in `check_connectivity`, which reads every new tree again to find the links that the parent commit implies. A pack that repeats its base tree has no such links.

On the idle machine, a million commits take 273 s to import. The nodes then pack them for another 259 s, on about one core each, which is the floor for this server.

For reuse, resetting `main` before each run would have been simpler, but a server that maintains packs for `main` would then rebuild them during the run. The commits of `main` follow from the seed, so the generator recomputes them until it reaches the server's value.
