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

## What remains

- Each peer makes a node read all of its changes, so that cost grows with the node count times the change rate.
- A new or erased node compares the digests of all its repositories once with each peer.
