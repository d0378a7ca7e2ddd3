# A replica that returns

## Problem

Three misses of the fault runs had no explanation: a far p99 of 62 to 64 ms with a near site lost, a near p99 of 10 ms while one node was
cut off, and a site that served under half of its pushes for 15 s after it returned at 7,500 pushes/s. Each was traced with a build that
logs every slow push, failed attempt, fetch and long replica batch.

## Held ballots outlived a restart

The first guess for the lost site was the moment of the loss. The trace instead showed refused Accepts for seconds afterwards, always from
one node: the one that had been killed ten seconds before. A restart raises a node's floor above every held ballot. With five replicas its
refusal is harmless, so nothing replaced those ballots. With another node down, each one cost a backoff and a Prepare.

| option | result |
| --- | --- |
| A refusal reports the acceptor's floor (commit `437ff0d`) | Removed the refusals after a restart. Those after a partition remained, because the cut-off nodes had promised ballots to each other. |
| Chosen: discard all held ballots when a peer answers after 200 ms of silence | Covers both, with no change of the messages. Each ref then needs one Prepare, which its advertisement sends. |

The first option against the code before it, three alternating runs on a 32-core VM whose host withheld 53 to 254 s of CPU per run:

| fault, within 10 s of a restart | measure | before | after |
| --- | --- | --- | --- |
| A near node is cut off for 3 s | Failed attempts | 17 to 34 | 0 |
| A near site is cut off for 3 s | Near p99, ms | 75, 83, 86 | 59, 57, 58 |
| | Far p99, ms | 129, 123, 122 | 60, 58, 60 |

With the chosen option, on a quiet host, the near p99 with a node cut off was 6.4 to 6.9 ms, where it had been 9.6 to 10.9. The far p99 with the site lost
was 55 to 58 ms, where it had been 56 to 64. One of those three runs had a near p99 of 72 ms, which was not traced. An update of `main` that the lost site leaves
undecided would do that, because every advertisement then waits until it is settled.

## Proxied reads ran on the workers

A resumed node proxies up to 4,096 queued reads to its nearest peer, which ran them on the threads that also serve pushes. They now run on
its reader threads, in batches. In the same runs, the slowest near push during a resumption was 24 to 169 ms before and 16 to 54 ms after.
The host's noise is of that size, so only the direction is known.

## Two lagging replicas proxied to each other

A lagging replica proxied to its nearest peer. After the outage of a site that peer lags too, and proxied the request back, where it
waited. A replica now prefers the peers that have at least half of the most updates that any peer has reported and it lacks. A push that
discovers the lag in its own barrier is proxied too, instead of waiting for the catch-up.

Single runs of `--post-only --push-rate 5000 --fault kill:west@2s+4s` on a loaded machine, for the pushes through the returned site:

| version | p99, ms | slowest, ms |
| --- | --- | --- |
| Before, two runs | 311, 1,319 | 467, 1,538 |
| The choice of peer | 60 | 1,158 |
| Also after a barrier | 159 | 280 |

## What remains

A restarted node reads its whole log, and a returning one writes what it missed. On one shared disk, the slowest pushes through the other
nodes come 50 to 80 ms after a restart, and their time is in the POST, which waits for a sync, and not in the advertisement.
