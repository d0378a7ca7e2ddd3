# The event feed

Every replica logs each value that its registers get, under a stamp of a logical clock, and a cursor has a position in each node's log.
The protocol gains no message and no order among refs. [docs/events.md](../docs/events.md) has the rules.

## Problem

CI could learn of a push only by polling every repository. Refs have no common order, a catch-up skips versions, a vacuum drops tombstones,
and any two replicas may be lost. A cursor has 4 KiB, also with 100 nodes and thousands of groups.

The prototype (8122040) stamped events with the time of day, took one node-wide mutex on each commit, asked every near node for each page,
and kept the names of purged repositories.

## Options

Only the last option of each question was built. The others were rejected by reasoning.

| question | option | result |
| --- | --- | --- |
| Cursor | One stamp that a majority closes for each page | Unsafe. Three holders record a value in three different pages, and each page reads a majority without that holder. |
| | A sequence that each group commits in batches | One more transaction and sync per batch, and a cursor entry per group. |
| | A position per node | At most 11 bytes per node. Each event is read five times. |
| Copied events | New stamps | A rebuild repeats a day of events. |
| | New stamps, skipped if the cursor has passed the source's stamp | Unsafe. The source removes the group, and a consumer passes that stamp before it reads the copy. |
| | The source's stamps, and a rewind of each new occupancy to the lowest position | Needs comparable clocks, which heartbeats and seat copies carry. |
| Name and subject | In each register, as in the prototype | About 150 bytes for each ref of every idle repository. |
| | The subject from the applied transaction, the name from the root or the catalog | A merged value gets its subject from another replica. The first event of a group costs a scan of its catalog entries on a node that the cluster's feed reads. |
| Duplicates | The ids of the events just before each position | Misses catch-ups and large transactions. |
| | A lookup by ref and version, after the reader's caches | Exact at any distance. The same key makes seat copies incremental. |
| Expiry | A proof of age for each row, as for the history | A collection per repository and day. |
| | Each node prunes by its own observed ages, and a cursor expires at three such nodes | Built first. Unsafe, because seat copies spread the pruning of one fast clock (B770). |
| | Each node prunes up to the stamp that a majority reports as expired in its heartbeats | The same rule of three replicas, without a request. |

## Measurements

Five nodes of release builds on one 32-core AMD EPYC VM, alternately with and without events (bbe5a12f and 193b5c1f), three runs of 10 s each.
The VM's cores waited 15 to 171 s per run for their host, so the push latencies of these runs say nothing.

| small main job | CPU seconds of the five nodes |
| --- | --- |
| without events | 101.3, 97.4, 95.2 |
| with events, no consumer | 98.6, 98.7, 96.3 |
| with `refquorum events --follow` on the cluster's feed | 98.1, 97.4, 98.7 |

The medians differ by 1.3% and 0.7%, which is within the range of the runs. [docs/performance.md](../docs/performance.md#events) has the delays.
Nothing was measured on more than five nodes, or with a day of retained events.

## Wrong guesses

- **The reader's caches suffice for a consumer that keeps up.** One that changes nodes brings a position that the next node's cache has not
  reached. In `refquorum check`, 40 and 43% of such consumers' events were repetitions. That node now asks the source, which leaves 6 and 10% under
  continuous faults. A consumer that resumed its first cursor after the same 24 faults got none among 23,927 events.
- **An idle log needs no read.** Its position is the lowest one, from which a new occupancy is read, so it would have expired a cursor that was
  in use. It is read every 5 s. This was found by reading.

## Review

An independent client recorded pushes, renames, deletions and purges on eight nodes, beside 17 consumers that changed nodes for each page. The faults
were kills of two and of all nodes, pauses, partitions, two erased disks, two restored disks and drains. In three runs with 31,387 acknowledged updates,
no consumer missed a ref value, or got an uncommitted one or an event of another owner.

| finding | fix |
| --- | --- |
| A purge erased a rename to another owner. A lagging consumer of the previous owner never learned that the repository had left. | Such a rename loses only its new name, and only readers of the previous owner get it, as a deletion. |
| Nothing filtered an event that a replica copies after it has completed the purge. This was found by reading; three recoveries from a backup did not show it. | The replica stores a key for the purge, which filters copies and reads. The root cannot replace it, because an expiry writes the same root and keeps the events. |

A suspected gap during an upgrade does not exist. A prepared node records no event, but it adopts version 7 before it handles a message of an active node.

## Limits

- The name cache holds 524,288 repositories per node. Beyond that, an event of a cold repository repeats the scan of its group.
- A page ends when a peer's answer about a merged or old event arrives, so a backlog is read at two far round trips per 1,000 events.
