# The event feed

Every replica logs each change that it applies or merges, under a stamp of its own clock, and a cursor is a position in each node's log.
The protocol gains no message, and no order among refs. [docs/events.md](../docs/events.md) has the rules.

## Problem

CI could learn of a branch only by polling every repository. Refs have no common order, a catch-up skips values, a purge drops tombstones,
and any two replicas of a repository may be lost. A cursor has 4 KiB, also for 4 million repositories on 100 nodes.

## Options

Only the last one was built.

| option | reason |
| --- | --- |
| Versions of the registers, without a log | The cursor would need an entry per repository, and a purge would hide deletions. |
| The coordinator alone logs an event | No repeats, but its loss loses the event, and it applies without a sync. |
| One preferred replica per group | A switch to another one needs proof that the first had missed nothing. |
| Commit timestamps that a majority closes | A cursor would be one number. But a late vote cannot be refused, because a recovery must propose it again. |
| Every replica logs, and the reader drops duplicates | Each event is read four or five times, and costs one more index entry per replica. |

- **Names.** An acceptor does not know a repository's name, and finding it scans a group. The transaction therefore carries the name and the subject,
  and the register keeps them, so that a merge yields the same event. A no-op write keeps the earlier annotation.
- **Duplicates.** A page boundary can fall between two replicas' stamps. A cache at the called node would fail behind a load balancer, and ids in the
  cursor would not fit at 15,000 events/s. The nodes instead list the ids of the 100 ms before the cursor.
- **The far replica.** Reading it for every page would make the delay two far round trips. It is read twice a second.
- **One log per group**, not per repository, so that a seat copy and the cluster's feed are range scans. A repository's feed skips its neighbors' entries.

## Measurements

Five nodes on 10 cores of an overloaded machine, one consumer of each feed at a near node, and ref transactions through four nodes. The delay is from the
acknowledgement to the receipt, in ms, for the cluster's feed and the repository's. Single runs of 8 s.

| load | p50 | p99 | missed | repeated |
| --- | --- | --- | --- | --- |
| 10 updates/s | 2.7, 4.0 | 29, 29 | 0 of 80 | 0 |
| 400 updates/s | 4.2, 5.8 | 30, 33 | 0 of 2,998 | 0 |
| The same, a near node paused for 3 s; a page waits for every responsive node | 5.4, 9.0 | 166, 170 | 0 of 2,910 | 1,024, 1,037 |
| The same pause; a page waits 10 ms for a node that no majority needs | 5.1, 8.8 | 34, 43 | 0 of 2,863 | 1,022, 1,001 |

In the run of the last row, on a busier host, the first two rows had a p99 of 31, 55 and 35, 47. A p99 of about 30 ms is expected of the pages that read the far node. The repeats are the paused node's catch-up.

## Wrong guesses

- **A seat copy can store the entries of all sources.** Their stamps differ, so each copy multiplied the log by up to five.
  An entry is now skipped if the node has its event within 100 ms.
- **The failure detector is fast enough.** See the third row. A page now waits 10 ms for a node that no majority needs.
- **An entry before the cursor was delivered.** Not on a node that got its position without being read, and not if it came with a seat. With a slow clock,
  such an entry would have suppressed the real event. This was found by reading.
- **Each oid has one kind of writer.** The check reported the event of a created commit as that of a later, refused reset to it.
