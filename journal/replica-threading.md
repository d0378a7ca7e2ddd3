# Threads around a hot replica

All figures are from an otherwise idle 32-core VM with five nodes, unless they say otherwise.

## Problem

At `baseline`, 8,000 POSTs/s into one repository collapsed: the near sites answered about 1,450 of their 3,200 a
second each, with a median above 3 s, unknown outcomes and timeouts. The nodes used only about 4 cores each.

A profile showed a chain of causes:

1. Peer messages ran on the workers that serve clients. A busy worker polls sockets only every 61 tasks, and a push is
   a task of several hundred microseconds, so votes waited behind new pushes.
2. Every thread parked on the replica's mutex: 6% of the CPU, and more in context switches.
3. A replica that was 40 ms behind on one ref proxied all of its pushes, each over a new TLS connection.
4. The certificate library's default curve is P-384, and those handshakes took 24% of the CPU of their target.
5. Attempts timed out after 200 ms and were repeated, which added load.

## Changes

| change | effect |
| --- | --- |
| P-256 keys; 16 handshakes per peer at a time; only a replica that lacks over 256 refs proxies pushes | Not measured alone |
| An event queue per replica, run by whichever thread finds it idle; peer messages on their own threads; 256 pushes per repository and node at a time | With the above: 8,000/s held at a near p50 of 13 ms. At 14,000/s offered, about 10,500/s were answered and the rest queued or were refused, with no unknown outcome |

Wrong guess: that the queue would also lower the main job's latency. Its median stayed at 4.7 to 4.8 ms, because at that
load the queue is idle and events run on the calling thread as before.

Tried and dropped: `OrdMap::get_next` as a cheap test for descendants. It builds the same iterator.

## Races

A starved node reserves the next turn with a prioritized Prepare. The first version protected it for about 115 ms from
the Prepare. In races that start in rounds, 500 ms apart, it had expired by the next round, and the far site won 0 of
60. The protection now starts with the first Prepare that it refuses, and the far site won 3 of 20 in each of three runs.
