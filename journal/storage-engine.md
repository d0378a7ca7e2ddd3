# The log, the index and the collector

## Problem

A push needs one synced write on each replica, up to 16,000 times a second, and a node holds millions of
repositories. Embedded stores take 2 ms or more per commit or stall for hundreds of milliseconds, so the
acknowledgement path is a log of our own and the index is applied behind it.

All figures come from `crates/storage/examples/load.rs` on a 32-core VM whose CPUs and single disk were shared with
compilers and other load tests (load average 12 to 30). They are provisional single runs unless noted.

## The index uses lsm-tree without fjall

The plan was fjall. Its source shows a journal that cannot be turned off, which would write every index change
a second time, and that journal is known to open without error after some kinds of damage. `lsm-tree`, its
engine, has no journal. We flush its memtable at a record boundary, so the tables always equal a prefix of the
log. We also run its flushes and compactions on our own threads, with our own priorities and error handling.
The fjall variant was not built, so there is no timing comparison.

The cost is that we use items that lsm-tree exports for fjall and hides from its documentation; the version is
pinned. It stores checksums of its table list and of whole tables but verifies neither, so we do. It creates
a new, empty tree if its file `current` is missing, so we check that first.

## The duplicate check

Replacing a stored object by a delta can close a cycle, so each new oid needs a lookup. Wrong guess: Bloom
filters would make that 2 us. The tables have filters but the memtables do not, and a search of a skip list
with random, heap-allocated keys is dozens of cache misses.

| Version | Calls of one push, p50 | At 16,000 pushes/s |
| --- | --- | --- |
| Lookups through the tree | 80 to 93 us | One calling thread reached half the rate |
| + a Bloom filter per memtable, lookups outside the tree's lock | 15 us | Indexer saturated: 169 MB of backlog after 6 s |
| + object keys in a B-tree, moved to the skip list in order at the flush | 16 to 23 us | Keeps up, with the indexer at 75% of a core |

The remaining indexer time is the B-tree (21%), the entry cache and overlay eviction (about 20%), and the page
cache. Copying packs and evicting overlays could move to a second thread if one core is not enough.

Rejected without building: skipping the lookup and letting the indexer drop duplicates. Readers would see two
representations of one object over time, and pack generation could combine them into a cycle.

## Latency

Five nodes at 400 pushes/s each, scheduled time to durable, seven runs of 5 or 6 s: p50 0.48 to 1.7 ms, p99 1.5 to
11 ms. A bare loop of 8 KB direct writes and syncs in five processes, run in between, had a p99 of 0.76, 0.88 and
6.0 ms. So the 1 ms p99 is not shown, and the noise was too large to say how much of the gap is ours.

Writing zeros for new segments at a fixed 128 MB/s gave a p99 of 2.6 to 78 ms in seven alternating runs. Pacing
them by the log's own rate gave the figures above and wrote about 130 MB less in the first 5 s; the difference in
latency is within the noise. Pacing the writeback of large packs was not measured. Flushes and compactions of the
index still sync each table in one burst.

Five nodes at 16,000 pushes/s each on the one disk (about 1 GB/s, because each pack is written twice) kept up for
5 s, with p50 13 ms and p99 155 ms. One node had p50 2.6 ms and p99 83 ms, under the profiler.

Opening after SIGKILL at 16,000 pushes/s took 0.30, 0.32 and 0.63 s; creating a node takes about 10 ms. With 200,000
repositories of one push each, the index took 880 bytes per repository and the process 268 MB at its peak.

## The collector

The first version traced all pins before it scanned for garbage. An insertion pins its objects before it stores
them, so a pin could be skipped as absent and its objects then be scanned as garbage. Reading the code found
this; the race test had passed. Pins are now compared with the garbage after the scan, and the test includes file
packs, whose sync widens that window.

Deleting in arbitrary batches would bound the record size, but a crash between two batches leaves a set that is not
closed under links. The first version therefore used one record; [cleanup-and-storage-cost.md](cleanup-and-storage-cost.md)
describes the ordered batches that replaced it.
