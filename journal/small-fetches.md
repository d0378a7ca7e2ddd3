# The cost of a small fetch

## Problem

Each fetch waits for a barrier, so that no node serves a deleted repository. That took the one-commit fetch from about 65 times
stock Git's throughput per core to 19 to 23 times, at a target of 20. In a profile, the frame and timer threads had 47% of the
samples, the connections' threads 40% and the blocking threads 12%. More than 40% was thread wakeups. The 64 clients send
9,000 fetches/s, and the nodes can start about as many barriers, so few fetches shared one.

## Options

- A lease instead of the barrier. It would make the guarantee depend on clocks. Not built.
- No spare peer in the barrier. A paused peer would then delay reads. Not built.
- Answer from the pack cache on the connection's thread, which saves two wakeups. Kept, although it gained little alone.
- Let a fetch join any barrier, but start one only 2 ms after the last barrier that had a fetch. Kept. A lone client does not
  wait, and neither does a fetch beside frequent ref reads. 4 ms was tried in one run on a loaded machine, and rejected for its latency.

## Measurement

`refquorum bench fetch --duration 2s --branches 2000 --pushes 300 --rounds 5` on an idle 32-core VM, three alternating runs,
after the compaction. Both versions answer from the cache on the connection's thread. Latencies are in ms, at the slower near site.

| version | fetches per core-second | against stock Git's 101, 104, 100 | near p50 | near p99 | 200 clients, near p99 |
| --- | --- | --- | --- | --- | --- |
| Barriers as for ref reads | 2,270, 2,210, 2,280 | 22, 21, 23 times | 1.8 to 1.9 | 3.5, 3.3, 3.3 | 7.0, 6.1, 6.4 |
| 2 ms between barriers | 3,320, 3,350, 3,080 | 33, 32, 31 times | 2.5 to 2.6 | 4.4, 4.5, 4.6 | 7.3, 7.5, 7.5 |

At the far site the median rose from 26.2 to 26.9 or 27.0, and the p99 from 27.7 to 28.2 to between 28.3 and 28.7.
