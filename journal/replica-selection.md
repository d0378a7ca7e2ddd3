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

559d3663 against d5d13201, alternately, three runs each, on an otherwise idle 32-core AMD EPYC with five nodes, HTTP and the standard load:

```sh
refquorum bench --dir DIR --duration 30s --fault-gap 2s --fault pause:east-1@3s+4s --fault pause:far-1@9s+4s --fault kill:west-1@15s+4s --fault slow:east-2@23s+4s
```

Near p99 in ms, through the other nodes. No run had a miss there, or a wrong answer. The third run after the change had 6 s of steal time, and the others 1 to 3 s.

| phase | push before | push after | ref read before | ref read after |
| --- | --- | --- | --- | --- |
| Between the faults | 32.5, 14.1, 11.5 | 8.6, 11.1, 13.9 | 17.9, 6.9, 8.7 | 5.1, 5.6, 9.0 |
| east-1 paused | 11.3, 7.7, 48.4 | 8.0, 7.7, 9.0 | 4.5, 4.0, 5.5 | 4.2, 4.0, 4.4 |
| Its recovery | 76.3, 53.0, 30.9 | 15.4, 14.3, 18.0 | 67.6, 23.0, 30.5 | 7.9, 7.6, 8.8 |
| far-1 paused | 9.3, 7.5, 6.9 | 7.3, 6.8, 8.5 | 5.2, 4.0, 3.7 | 3.8, 3.7, 4.2 |
| Its recovery | 25.2, 9.6, 9.3 | 10.1, 11.1, 12.7 | 10.1, 37.4, 39.4 | 4.5, 5.3, 5.6 |
| west-1 killed | 8.6, 7.9, 7.7 | 7.4, 7.1, 9.3 | 4.7, 4.2, 4.0 | 3.9, 3.9, 4.7 |
| Its recovery | 19.2, 12.0, 15.3 | 11.4, 14.0, 13.0 | 27.5, 7.3, 19.8 | 4.7, 4.7, 7.4 |
| east-2 slow | 49.2, 64.8, 65.5 | 10.6, 10.7, 12.7 | 70.1, 67.1, 75.8 | 6.4, 6.5, 7.1 |

The target is 1.3 times the healthy p99. Against the time between the faults of the same run, pushes meet it during every fault, with at most 1.23.
East-1's recovery of 0.2 s has 1.79, 1.29 and 1.29, and west-1's 1.32, 1.27 and 0.94. That baseline includes the end of each backlog, so it is too high:
against the 7 to 9 ms of the phases with a stopped node, the slow node has about 1.4 and the recoveries up to 1.9. **The target is not met there.**
A recovery has about 100 pushes, so its p99 is nearly its maximum.

By their mechanisms, the recoveries show the pacing, and the slow phase the vote broadcast. The two were not measured separately.
Pacing costs the resumed node: its first answer came after 0.16 to 0.33 s instead of 0.10 to 0.30 s, and the far read p99 between the faults, which includes
far-1's backlog, rose from 70, 125 and 143 to 141, 177 and 202 ms. The limit of 500 ms on the delay was added after these runs.

The ranking alone, switched off and on in one build, alternately, on eight nodes (`--sites east=3,west=3,far=2`) with 20,000 reads/s and 3 s of `slow` for each east node.
No run had a miss through the other nodes.

| near p99 in ms | push without | push with | ref read without | ref read with |
| --- | --- | --- | --- | --- |
| Between the faults | 9.9, 9.7, 9.0 | 11.1, 11.1, 10.1 | 4.5, 3.9, 3.8 | 4.3, 4.2, 4.2 |
| east-1 slow | 289, 326, 293 | 10.7, 10.8, 10.6 | 219, 260, 204 | 5.3, 4.9, 5.2 |
| east-2 slow | 9.2, 9.4, 9.2 | 9.4, 9.5, 9.0 | 4.2, 4.5, 4.1 | 4.3, 4.5, 4.2 |
| east-3 slow | 10.9, 10.6, 10.1 | 14.5, 12.9, 11.7 | 5.4, 5.1, 5.3 | 6.6, 5.5, 5.6 |

It removes the stall behind a slow proxy target, and costs about 1 ms of push p99 between the faults, and up to 3.6 ms while another replica is slow.

The cursor alone, on ten nodes with one push per second: 396 log syncs in 15 s instead of 1,564, in one run each. A restart or a failed poll
now repeats up to 4,096 comparisons of digests per peer. The retry of refused reads has a test, but no measurement.

## Wrong guesses

- The first pacer had no maximum delay, and kept the reservations of the requests that the node answered itself. A backlog of 100,000 reads
  would have delayed the next proxied requests by about 2 s, even if none of them had been sent.
- `failed_vote_keeps_no_value_beyond_a_truncation_with_a_retention` failed with these changes, which suggested a defect in the vote broadcast. The sequence blocked two of the
  routes that transfer objects, but not `/pack-stream`, and the changes had shifted the random choice of which pushes are streamed. The replica then caught up, and correctly rejected
  a stale push. With that route blocked too, it passes 96 seeds.
- Moving all repositories of a busy owner to the hot threads gained nothing, and was removed. d5d13201 has its code. With two cores per node, 2,000 repositories of one owner
  received 120,000 reads/s on two nodes, of which half were misses. Another owner's reads had no miss, but a p50 of 206, 235 and 212 ms without the change, and 202, 194 and 214 ms with it.
  Its push p99 was 28 to 32 ms and 28 to 38 ms. Whether the owner became hot in these runs was not recorded. **One owner can still delay the reads of others.**
