# The cost of an idle node

## Problem

After the creation of 4 million repositories, each node used 1.1 cores without requests, and about as much after a restart.
The suspects outside the storage engine were a backlog of anti-entropy, the unloading of replicas, and membership tasks.

## Measurements

One run on a 32-core VM with five nodes and 1.22 million repositories, after the storage engine's maintenance was paced. CPU time
is per thread, from `/proc`. The run with 4 million was not repeated, so these figures do not show what caused its 1.1 cores.

| When | Cores per node | Largest threads |
| --- | --- | --- |
| Empty cluster | 0.020 | Heartbeats 0.018 |
| 20 s after the creation | 0.14 to 0.17 | Scrub 0.08; replica timers 0.06; heartbeats 0.02 |
| 13 s after a restart of all nodes | 0.017 to 0.023 | Heartbeats 0.015 |

Anti-entropy had no backlog. Idle loopback traffic was 250 KB/s for all five nodes, empty or full; it counts packet headers, and
each packet twice because of the delay proxy.

A node that had missed 3,000 pushes used 3.2 s of CPU from its start with 20,000 repositories, and 3.7 and 2.5 s with 220,000.
In an earlier pair of runs it used 1.8 and 4.8 s; the second of those began one second after the creation.

## Changes

- Anti-entropy stored its cursor only after a change in a shared group. Between nodes that share none, as in the far site of a
  large cluster, every restart read the peer's whole change list. Found by reading; the gain was not measured.
- The seat scheduler no longer wakes while it has no work.

## Anti-entropy in a large cluster

Each poll scanned all changes since the caller's cursor, so a node read each of its changes once per peer. An index key that starts
with the group would need one seek per shared group and poll, and a new stored format; it was not built. The node now reads each
change once into a queue per group, and polls only the peers that share a group.

A microbenchmark gave one real storage 200 groups and four peers per group, with 50 changes of distinct repositories between two
polls. It timed the polls of 50,000 changes, without the network, in the test profile at a load average of 58. One run each:

| Nodes | Scan per poll | Queue per group |
| --- | --- | --- |
| 5 | 4.5 µs per change | 4.2 µs |
| 100 | 96 µs | 3.1 µs |
| 1,000 | 823 µs | 3.2 µs |

At 1,000 nodes and 1,000 changes/s per node, that is 0.003 cores instead of 0.8.

## Memory after a mass creation

`bench fleet --repositories 80000 --size-spread`, in the idle phase; single runs at a load average of about 70.

| Allocator setting | Resident | Cores during the creation |
| --- | --- | --- |
| Default | 980 MiB, of which 826 in huge pages | 3.2 |
| `MIMALLOC_ALLOW_THP=0` | 631 MiB | 3.7 |
| The same and `MIMALLOC_PURGE_DELAY=0` | 622 MiB | 3.4 |

Huge pages stay on, because CPU time is the scarcer resource. After 250,000 such repositories, a node used 0.46 cores in the
first 12 s, and the index's compaction had 74% of the samples.

## What remains

- A round of polls takes 50 ms per sharing peer: up to 50 s at 1,000 nodes. If a node has more than 524,288 changes in that
  time, every poll scans the index again.
- A new or erased node compares the digests of all its repositories once with each peer that shares them.
