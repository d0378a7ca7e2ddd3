# The packed tier at scale: long collections, local repair and parallel copies

**Decision.** A collection still traces all branch packs, but reads its roots in pages and shares the repository's lock with packing. A lost
pack index is recreated from its pack, a corrupt storage keeps its packs, and a seat copy moves packs in parallel parts. The cost per push is
flat up to 128 million objects. Three targets are missed: the cold push, sustained rates of thousands of pushes a second, and the rebuild rate.

All figures are single runs of release builds without LTO, on a shared 32-core machine with a load average of 50 to 240. CPU times vary by
about 30% with that load.

## Collection

The problem was found by arithmetic. At 400 pushes/s and 14 days, the roots took 16 GB. One collection takes days, and held the lock that
packing needs, so the young tier would have grown by hundreds of millions of objects.

| Option | Verdict |
| --- | --- |
| Trace only packs older than the retention, with stored summaries of the younger packs' links | Not built. Summaries cost a read of each commit and tree at packing, also in the first 14 days, and gain an estimated factor of 3 to 5. It is the next step for indexes that exceed the page cache. |
| Mark without the lock | Not built. It would double the sustained rate, but every step would race with the replacement of files. |
| Pass the lock to packing between steps | Chosen. The manifest is constant within a step. |

The `age` example, with pushes of ten objects and a collection after each third of the retention:

| Objects | Packs | Retained pushes | Packing per push | Collection per push | Lookup of an absent oid | Peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 1.9 million, two runs | 5 | 144,000 | 270, 378 µs | 256, 301 µs | 10, 13 µs | 723, 739 MiB |
| 13.5 million | 28 | 144,000 | 290 µs | 342 µs | 17 µs | 847 MiB |
| 128 million | 248 | 144,000 | 312 µs | 333 µs | 13 µs | 765 MiB |
| 7.7 million | 16 | 576,000 | 298 µs | 249 µs | 15 µs | 824 MiB |

The growth ended for lack of time, at 11.7 GB. Its process was killed, and the measurement reopened the directory. These runs precede the commit
graph, and every index was in the page cache.

On five nodes that shared ten cores, with `retention = "5s"` and 2,000 branches, the CPU time per push showed no trend over 16 retention periods:
1.3 to 1.7 cores per node at 2,000 pushes/s. But **no collection ended within those 80 s**, and the young tier kept growing. At 1,000 pushes/s one
ended. Memory was still rising at 640 to 730 MiB. A steady state on a cluster is therefore not shown.

## Wrong guesses

- "Only packing runs between two steps." A seat copy could append a pack, and a repair could put garbage into the young tier, and the collection
  then removed their links. An outdated tip could also move a secret into a segment during its erasure. Reading the code found all three.
- Listing the roots after the scan of the young tier looks equivalent. The default branch is then always newer than the scan, its whole history counts
  as pinned garbage, and an erasure beside pushes never ends.
- A packer that is behind always waits for the lock, so the collection got one step per pack. It now keeps the lock for as long as it has waited,
  and a packer that is behind no longer pauses. Neither change made a collection end at 2,000 pushes/s, so their gain is not measured.

## Disk use

Packs, indexes and commit graph against the pack, `.idx` and `.rev` of `git repack -adf`, from the `replay` example:

| History | Stock Git | As pushes | As one import |
| --- | --- | --- | --- |
| Git, the first 6,000 first-parent commits | 15.5 MB | 1.25 | 1.24, then 1.17 |
| Redis, the first 5,000 | 9.7 MB | 1.27, then 1.23 | 4.02, then 1.26 |
| 3,000 edits in a directory of 5,000 files | 4.8 MB | 0.63 | |
| 20 edits of an 18 MiB file | 7.4 MB | 1.00 | |

The second figures follow one change: a delta from 256 bytes whose base is not the previous version of its path competes with one against that
version. The imported pack of Redis had poor deltas, which were all kept. Packing it takes 3.2 instead of 2.5 CPU-seconds.

## Rebuild

An erased node copied 351 MB, of which one pack had 231, with `copy_rate = "4GiB"` on ten reserved cores. Four whole packs at a time took 1.8 to
2.0 s: one stream reached 220 MB/s, and finished packs kept their slots. Parts of 16 MiB on eight streams take 1.2 to 1.4 s, or 250 to 290 MB/s.
Before the change, 0.6 s of that time preceded the first byte; it goes to the snapshot of 20,000 refs. A larger repository was not measured.

With its log deleted, the same node kept its 351 MB of packs and copied 48 KB. Rebuilding the object index from the data files was rejected: the
same tree holds the registers and votes, which only the peers can restore, and the young tier is small.

A lost pack index is not written alone. The pack is scanned and rewritten by the ordinary writer, which also recreates the commit graph with the
same positions. Demoting the segment instead would have packed all later history again.

## Cold push

A one-file push into a tree of depth 6, on 50,000 commits and four packs, makes 250 to 280 read calls on 184 to 200 distinct pages, against a
target of 15. It reads about 53 entries, because each tree is about eight deltas deep, and each lookup probes up to four indexes. Looking for a base
in the delta's own pack first would save an estimated 40%. Even whole trees need two reads each, so the target needs the tip's trees in one place.

## Latency beside packing

Each pack is now written back while it grows. Two pairs of runs at 400 pushes/s gave a near push p99 of 17 and 146 ms without packing, and 35 and
110 ms with packing and collection every 8 s. The generator sent late in all four, so the effect is not measured. The maintenance cost each node 0.2 cores.

## The merge after a reboot

The index keeps an XOR of the digests and votes of each range of a group, so a merge scans only the ranges that differ. Caching the scans of the
sources would have left the node's own scan. With 150,000 repositories, a rebooted node was ready after 3.7 and 4.3 s and 1.4 and 2.1 CPU-seconds.
Its anti-entropy still scans every repository afterwards. The run has no baseline under the same load.

## Small repositories

With 40,000 repositories, a node has the same 44 MB of data files as 177bcd3, an index of 33 to 39 MB against 30 to 37, and 565 to 640 MiB of memory
against 550 to 560. A creation took 0.72 and, on a later commit, 1.15 ms of CPU time, against 0.39 and 0.36 with LTO. The share of the indexer is
unchanged at 14 to 15%, and the cause is not isolated.
