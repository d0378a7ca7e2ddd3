# Round trips of a push

## Problem

Clients choose a node at random, so the node that receives a push holds the ref's ballot one time in five.
The others need a Prepare first. With the advertisement's barrier, a whole push is three quorum round trips:
75 ms at the far site, or anywhere with a near site lost, against a target of 60 ms.

## Options

The figures in this table are computed from the site delays (1 ms and 25 ms), not measured.

| option | near | far | near site lost | other cost |
| --- | --- | --- | --- | --- |
| Held ballots only | 3 ms | 75 ms | 75 ms | |
| Forward to the ballot's holder | 3 ms, or 27 ms if the far node holds it | 51 ms | 50 ms, or 75 ms across sites | A paused holder stalls pushes and makes their outcome unknown |
| Far node forwards to a near one | 3 ms | 52 ms | 75 ms near, 100 ms far | The same |
| A fast round without Prepare | 2 ms | 50 ms | impossible | Needs four votes, so one paused near replica makes the far one set the pace |
| Prepare with the advertisement | 2 ms | 50 ms | 50 ms | A Prepare per advertisement, which may void another node's ballot |

## Decision

The advertisement of a scoped token sends a Prepare for the scope. It is the only option that meets the target
with a near site lost, and it adds no dependency on a second node.

The ref is not known when the advertisement is requested, only the pattern `refs/heads/agents/42/*`. So a ballot
covers a directory: every name that overlaps `a/b` also overlaps `a`, which makes a promise on `a` at least as
strong as one on `a/b`.

A speculative Prepare must not starve real updates, because 2,000 racers on `main` send far more advertisements
than pushes. Prepares carry a priority, and an acceptor refuses a speculative one while it has an undecided vote
or a recent normal promise on an overlapping name. The same mechanism lets a rename, a deletion or a tombstone
purge win against a stream of pushes, and lets a starved node reserve a turn.

## Delegation

An unscoped push, a ref transaction and a POST without an advertisement have no prepared ballot. At the far site they took two far
round trips, which also kept a fifth of the capacity test above its limit of 50 ms. The far node has the registers, so it can fix the
whole transaction and let a near replica propose it. That removes the objection to forwarding in the table above: a timeout is
harmless, because the far node then proposes the same transaction itself.

Commit `f858f76` selects the alternatives with an environment variable. `forward` sends every update to a holder that the ref's name
selects among the near replicas, and prepares nothing with the advertisement. Each ran for 4 s at 400 pushes/s and 40,000 reads/s,
three times in turn, on an otherwise idle 32-core VM. The host withheld 33 s of CPU in the first run, and 1 to 2 s in the others.

| push | design | east p50 | east p99 | far p50 | far p99 |
| --- | --- | --- | --- | --- | --- |
| Whole, scoped | Prepare with the advertisement (shipped) | 7.4, 5.1, 5.1 | 16.2, 6.8, 7.8 | 56.1, 53.8, 53.8 | 67.6, 55.3, 55.0 |
| | Forward to the holder | 7.4, 6.3, 6.4 | 16.6, 9.4, 9.2 | 56.8, 55.6, 55.6 | 67.1, 58.1, 58.1 |
| POST alone | Each node prepares for itself | 4.4, 4.1, 4.1 | 6.8, 5.3, 5.4 | 52.5, 52.2, 52.5 | 54.3, 54.0, 53.8 |
| | Only the far node delegates (shipped) | 4.1, 3.9, 4.1 | 5.4, 5.3, 6.0 | 29.6, 29.4, 29.6 | 31.7, 31.1, 31.4 |
| | Forward to the holder | 4.1, 4.2, 4.4 | 7.4, 6.4, 6.8 | 29.2, 28.9, 29.3 | 31.9, 30.9, 32.1 |

Forwarding gains 23 ms at the far site and nothing at the near ones, where the extra hop costs what the Prepare did. So only a node
whose majority is far delegates.

The far node must know that the delegate's majority is near: with 25 ms between all sites, or a near site lost, delegation would take
three far round trips instead of two. Accepts and barrier replies carry that bit. A first version also let a near node delegate while
its peers' replies were overdue; a scripted schedule stalled on that, and a delegate must now be far from the node and responsive.

Delegation made a far transaction of 5,000 refs slower: a median of 971 ms beside nine other such clients, where it had been 266 ms. A transaction of more than
256 refs is therefore not delegated, and the median is 387 ms. Each figure is one short run.

## The first second after a site is lost

With a near site cut off, the p99 over 7 s was 77 to 98 ms at the other near site and 120 to 127 ms at the far one, at a median of
54 ms. A trace showed no extra round trip in the steady state, and three causes in the second before the transport notices the loss.

| cause | change |
| --- | --- |
| Barriers kept going to the three nearest peers, two of them dead, and only a retry every 42 ms reached the far replica. | A peer whose reply is overdue counts as the farthest, and barriers go to all. |
| The far replica's three nearest peers can include both dead ones, and its retry came after 55 ms. | A replica whose majority is far asks all four. |
| A replica runs one fetch for its votes at a time, and one from a dead peer blocked the others. This probably caused a push of 737 ms. | The fetch ends when the peer does not answer a probe. |

The first and third alone left the p99 at 87 to 96 ms and 122 to 126 ms on the idle VM; `docs/performance.md` has the figures with all three.

## The advertisement's barrier

Barriers are spaced by 0.5 ms, or 1 ms at the far site, so an advertisement waited half of that on average while its Prepare had already
left. It now sends its barrier at once, in the same packets, and the timer thread has the frame threads' priority. In the main job on an idle
32-core VM, the median whole push minus the median POST was:

| site | before, six runs | after, six runs |
| --- | --- | --- |
| Near | 2.27 to 2.48 ms | 1.99 to 2.27 ms |
| Far | 26.7 to 26.9 ms | 26.1 to 26.6 ms |

Half of those runs were unprivileged, so without nice -10. Their near p99 was 6.4 to 9.1 ms, and that of root 6.8 to 13.4 ms.
