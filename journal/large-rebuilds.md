# Rebuilding a large repository

## Problem

A seat copy fetched each repository as one pack from one source, at 20 to 40 MB/s on a busy machine. A repository that takes
7,000 pushes/s grows by about 55 MB/s, so its erased replica was not ready after 40 s and was falling behind. A crash lost the whole pack.

## Limit

The receiver needs a write, a CRC and an index entry per object, and `copy_rate` permits 134 MB/s by default. The source has to find
the objects: a tree comparison per commit, and an index lookup and a read per object, about 100 µs per pushed commit in all. One
thread therefore sends about 10,000 commits/s, little more than the writers add, and the listing, the download and the insertion of one
pack do not overlap. In the profile, page allocation in the kernel was the largest item, and the rest was spread over
lookups and caches.

## Options

- Copy the source's data files. Not built: it needs a snapshot that no collection changes for the whole copy, has one source, and
  cannot publish or resume before the last byte, because the store must stay closed under links.
- Divide the history at any commit. Not built: the old objects of an import are deltas against newer ones, so each range would
  store another whole version of each file that it changes.
- Chosen: the planned packs of the [catch-up](peer-transfer.md), divided between pushes. The listing carries the location of each
  commit, and adjacent commits count as one push. Each pack is closed, so the stored ones survive a crash. A seat copy assigns the
  packs to all near voters in turn, and asks the listing source for what another one lacks.

## Measurements

An erased node without load, `copy_rate = "4GiB"`, on an idle 32-core AMD EPYC VM. One run each, from the start to `/readyz`.

| Repository | Before | After | CPU of the other nodes |
| --- | --- | --- | --- |
| 20,000 branches after 10 s at 7,000 pushes/s, 595 MB | 8.6 s | 4.1 s | 7.4 s; 9.2 s |
| 16 pushes of 50 MiB | 4.0 s | 3.9 s | 1.6 s; 1.6 s |

The limit of the second row was not traced; a similar run on another disk took 2.1 s for 1,049 MB.

Under 7,000 pushes/s, at the default `copy_rate`, the node was ready after 11.5 and 14.4 s. The push p99 through the other near nodes
was 20 and 33 ms meanwhile, against 16 to 28 ms before the fault, and none of those pushes failed. Of the pushes through the
rebuilding node, 76 of 15,765 and 57 of 19,828 were refused or failed. At a load average of 116 it was not ready after 64 s,
because the copy runs at a low priority.

The steps, as single runs on a shared VM at load averages of 7 to 65:

| Repository | Change | Time | CPU of the other nodes |
| --- | --- | --- | --- |
| 700 MB of small pushes | Parallel packs | 6.1 s; 6.8 s | 17 s |
| | 32,768 history entries per fetch instead of 4,096 | 5.2 s | 17 s |
| curl: 140 MB and 288,000 objects in one push | Before | 4.2 to 6.7 s | 4.6 to 7.1 s |
| | Planned packs | 6.6 s; 7.2 s | 7.1 s |
| | The objects are listed by a [scan of the store](inventory-clones.md) | 5.4 s; 4.5 s | 5.7 s; 4.6 s |
| | They are also read from the scan's locations | 5.1 s; 4.9 s | 3.5 s; 3.9 s |

## What remains

- One push is one stream, so an import gains CPU time but no measurable duration. The listing of its commits takes 0.9 s of the 5 s.
- The objects that only the ref history retains took half of the time of the first row.
- The plan holds every missing commit in memory. No repository above 1.3 GB was measured.
