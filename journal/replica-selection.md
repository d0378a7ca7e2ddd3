# Returning and slow replicas

## Problem

Three near replicas remain during one fault, so the floor is the healthy latency, but every near majority then needs all three.
With three cores per node and 20,000 reads/s, a resumed east-1 proxied its whole backlog to east-2, which is also its nearest source of objects.
east-2 went from 1.1 to 2.1 cores while the others stayed at 1.2, and its push p99 was 46 ms.

A node that ran a tenth of the time gave the others a push p99 of 80 ms in one run and 7 ms in another. The likely cause, found by reading and
reproduced in the simulation: reads of a ref, and for `main` all advertisements, wait for the Commit of a coordinator that has paused after its Accept.

## Changes

| change | alternative, not built |
| --- | --- |
| A lagging replica paces what it proxies, and answers the remainder after its catch-up | A fixed rate would cap a replica that lags for long. The receiver's hot threads react only after 100 ms. |
| The latency of proxied ref reads ranks the replicas | Heartbeats run on the frame threads, and miss a queue of the reader threads. |
| Acceptors broadcast their votes while the coordinator is silent | Always broadcasting costs 12 more messages per push. A plain timeout would add them under overload. |
| Anti-entropy logs a cursor after 256 pages or 4,096 changes | A timer would write on a cluster that has become idle. |

## Figures

Near push p99 in ms, from **one run each on a shared 32-core machine**, without LTO, with three workers per node and 15,000 reads/s.
A recovery has only 30 to 70 pushes, and the backlog outlasts it, so the time between the faults is the better measure.

| build | between the faults | two recoveries from a pause of 3 s | slow east-2 |
| --- | --- | --- | --- |
| 6e78c259 | 54.8 | 14.6, 14.4 | 79.9 |
| Pacing and ranking | 24.1 | 12.0, 13.1 | 7.0 |
| And the vote broadcast | 15.0 | 10.5, 10.8 | 8.9 |

Pacing delayed the resumed node's first answer from 0.12 s to 0.16 and 0.25 s. These runs do not separate the gains from noise.
The retry of refused reads, hot owners and the cursor's syncs have no measurement.
