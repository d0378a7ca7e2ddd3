# The cost of cleanup and of a replicated push in the storage

All figures are single runs on a 32-core VM with one disk, shared with compilers and other load tests. The load
average was 35 to 140, so latencies show the scheduler more than the product. Changes were judged by profiles.

## The collector

The limit: a trace must read each live commit and tree once, and must remember one bit per object.

| Problem | Change | Result |
| --- | --- | --- |
| It ran at nice 19 (10 on top of the pool's 10), and took the overlay lock and cache locks for each object. | Normal priority for it and the other storage threads; lookups bypass the overlay and the entry cache. | In an off-CPU profile of 6 s of the cleanup race afterwards, the largest wait for a storage lock was 0.19 s over all workers, against 11 s in the run queue and over 3 s for the replica's lock. There is no such profile of the old version. |
| Hash sets of 33-byte oids, and one deletion record for all garbage. | A sorted array of oids, bitmaps, and batches that keep the store closed. | `examples/collect 15000000`, a third of it garbage: 397 s; 706 MB resident before and 1,435 MB at the peak. The old version was not run at this size. |
| Records of compactions have about 45 log bytes per entry, so the overlays kept some 180,000 entries. | Bound the overlays by entry count, and halve a compaction's output. | The same run: 447 s; 586 MB before and 1,279 MB at the peak. |
| The gc route left the space to the background, which needs a quarter of a file to be dead. | It compacts the affected files from 1/32, into new files and not through the log. | The last collection of `bench cleanup` frees 45 to 69 MB per node. Before, the change was between 40 MB freed and 17 MB added. |

Batches need an order in which no remaining object links to a deleted one. Tracing the garbage from its oldest
commit first, and following delta bases, yields it for the price of reading the garbage once. Fingerprints of 64
bits were rejected: a client can produce a collision, and a false mark loses data. A generational collector was
not built. Most garbage of the main job is a branch's history at a forced update, which is not young, and waiting
until a third of the repository is new already makes the cost per new byte constant. With retention 0 a trace
was 18% of a node's samples in one 20 s window of the main job.

The new compaction merged the extents of a file into larger records. An object that was stored twice in one file
then appeared twice in a record, and its space was released twice. An existing test found that.

Rejected pushes: counting packs against ref updates is inexact, and a key per pack costs every push. Instead the
first pack after a collection schedules the next one, so each changed repository is collected once per retention.

`bench cleanup` with `--read-rate 4000`, at a load average of 35 to 50, had no miss and a whole-push p99 of
145 ms against 59 ms healthy; the generator's send lag p99 rose from 0.65 to 17 ms. With the full read rate, at 48
to 54, it was 475 against 165 ms, with a send lag of 317 against 82 ms. A second such run, at 33 to 35, had no
miss and 87 against 62 ms (east 68 against 51 ms, east p90 17 against 9 ms). That is within 2x, but the healthy p99
was itself far above its target, so a quiet machine must confirm it.

## CPU per push

Samples of one node in 4 s of `bench --post-only --push-rate 2000 --read-rate 0`. Both versions ran at the same
time, and both were overloaded to about 1,000 answers/s.

| Version | Indexer | `insert_pack` | Log writer | Ingest | All |
| --- | --- | --- | --- | --- | --- |
| Groups of 4 ms, every write in the memtable | 1,099 | 443 | 410 | 1,102 | 8,443 |
| Groups of 50 ms, one write per key, no tombstone for a transient key | 758 | 465 | 364 | 1,014 | 8,241 |

Of the 758, 154 were insertions into the entry cache. Only commits are inserted now; that was not measured by
itself. Page faults on fresh memory, which are expensive in this VM, were a seventh of both the indexer and
`insert_pack`. Ingest is inflation (21%), lookups (16%), compression of deep deltas (12%) and SHA-1 (10%), with no
dominant part, and was left alone. [write-once.md](write-once.md) removed the second write of each pack.

## Background writes

The tree wrote each table to the page cache and synced it at the end. A thread now starts its writeback every
256 KiB. In `bench fleet --repositories 50000`, the four longest syncs of the checkpoint thread went from 13, 15,
27 and 78 ms to 7, 8, 10 and 11 ms. The log's own p99.9 was 34 and 31 ms, at load averages of 67 to 140, so a gain
for pushes is not shown. Checkpoints are also staggered, because all replicas reached the limit at the same record;
that was not measured. Discards are not paced.

On this machine's ext4, the log's `fdatasync` often also writes the inode (`sync_inode_metadata`, 12% of the log
writer's samples), probably for its modification time. The mount option `lazytime` was not tried.

## Many repositories

A creation loads two absent replicas on each node, and a scan of an empty range reads a block of every run: 18% of
a node's samples 100 s into the creation of a million repositories. A key that records whether a repository has
state lets the Bloom filters answer. The share was then 1.2%, though in a run of only 80,000.

| `bench fleet --restart`, before that change | 60,000 | 1,000,000 |
| --- | --- | --- |
| Load average | 66 to 74 | 59 to 121 |
| Creations per second, and cores per node | 7,163 at 3.5 | 2,687 at 1.85 |
| Disk per node, with the log | 243 MB | 1,887 MB |
| Peak resident memory | 646 MiB | 1.16 GiB |
| Restart to ready | 1.2 s | 1.4 s |
| Cold and warm read, p50 | 4.2 and 2.8 ms | 4.2 and 3.5 ms |
| Cold and warm read, p99 | 33.5 and 33.3 ms | 35.8 and 36.4 ms |

The traffic phase of the larger run missed most requests, at 0.7 cores per node and a load average of 120. It was
not profiled; an off-CPU profile of a smaller run showed mainly run-queue waits. Four million repositories need
about 35 GB for five nodes, which was not free.

`bench churn` with retention 0 took 242 s for a million names. Resident memory of one node was 495, 513, 525 and
534 MiB after the quarters, and its disk use went from 92 to 138 MB, including the log. The profile is dominated
by the replication crate's name comparisons, not by the storage.

## CPU after a mass creation

Each node used 1.1 cores for 20 s after the creation of 4 million repositories, and again after a restart. The first guess was
anti-entropy. `bench fleet --repositories 400000` with `cache.index_size = "8MiB"`, one run at a load average of 50, gave these
cores for one node in consecutive profiles of 6 s:

| Thread | First | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| Index compactor | 0.68 | 0 | 0 | 0 |
| Scrub | 0.01 | 0.10 | 0.09 | 0.08 |
| Timers of the replicas that are still loaded | 0.06 | 0.06 | 0.04 | 0.03 |
| Peer messages | 0.03 | 0.03 | 0.02 | 0.02 |

Anti-entropy had no samples. The index's one compaction thread lags behind such a creation and then works off its backlog, also
after a restart. That fits the 1.1 cores, but the length of the backlog at 4 million was not measured, and it was not reduced.
In a run of 250,000, a node used 0.03 cores a minute after the creation.
