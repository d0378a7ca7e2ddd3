# What grew in a long run

## Problem

After one hour of the main job with `retention = "5m"`, a node had 1.95 GB resident and 7.4 GB on disk, and both were still rising
([separate-machines.md](separate-machines.md)). The live data cannot grow like that: 7% of pushes cut off their branch's history, so
20,000 branches level off at about 14 commits each, or 2 GB. Each node had finished only four collections.

## Findings

The heap profile is of one node late in a run of 90 s at 3,000 pushes/s, during a collection (mimalloc's profiler, 844 MiB in all).

| Cause | Evidence | Change |
| --- | --- | --- |
| The scheduler paused for twice a collection's duration, although a collection paces itself. | A paced collection takes about 75 us per object, in which the main job adds 0.22 objects. With the pause that is 0.67, so the store needs at least three times the live data, and more on a slower machine. | The pause is at most 2 s. |
| Bytes stored during a collection did not count towards the next. | Read in the code. | They count. |
| Every pin during a trace was kept until its end. | Read in the code; an estimated 600 bytes per push, for many minutes. | They are reduced to the distinct old objects every 1,024 lookups. |
| The census held every oid, and 32 MiB of locations. | 103 MiB allocated. | 4 bytes per oid, and 8 MiB. |
| Maintenance fills the index cache, which takes a third more than its limit. | 340 MiB for a limit of 256 MiB. | None in the end; see [below](#the-smaller-index-cache-was-a-mistake). |
| The allocator keeps free memory in huge pages. | 970 MiB resident for a peak of 780 MiB allocated; with caches of 48 MiB, 696 for 436. | None. Huge pages save CPU time, and the last two intervals of the second run were level. |

An earlier entry rejected fingerprints because a client can produce a collision. The census therefore reads the whole oid from its list
before it sets a mark. A marked candidate needs no read, because an unknown object counts as marked too. On a copy of a node with
1.92 million objects, half of them garbage, a collection took 21.6 s of CPU time before and 25.5 s after (one run each, side by side).

## Latency

The standard load for 180 s on an otherwise idle 32-core VM, in a second repository beside one of about 140,000 pushes. All five nodes
began to collect that one at the same time. The whole push p99 is of the near sites, in windows of 5 s (one run of 84157d0, with
the first collection delayed by 55 s).

| Stage | Seconds | Range of the p99 (ms) | Longest push (ms) |
| --- | --- | --- | --- |
| No collection | 0 to 30 | 7.6 to 10.2 | 16 |
| Census, and an index compaction on all nodes | 30 to 45 | 8.3 to 13.8 | 32 |
| Trace | 45 to 105 | 7.4 to 10.4 | 15 |
| Deletion of 332,000 objects | 105 to 115 | 10.1 to 13.1 | 17 |
| Compaction of the data files, and a smaller collection | 115 to 180 | 7.2 to 10.2 | 17 |

Wrong guess: the compaction's writes and discards would be the worst stage. The growth that starts a collection is now random, so that
the replicas do not reach the two short bad stages together; that was not measured. This run does not explain the earlier hour's p99 in the west.

## Memory

Eight minutes at 1,500 pushes/s with `retention = "16s"`, on a machine with a load average of up to 90. The nodes were short of CPU time, and
18% of the pushes failed, so the figures include the queues of an overload. Bytes stored during a collection did not yet count.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Most resident memory of a node (GiB) | 0.80 | 0.95 | 1.05 | 1.09 | 1.10 | 1.27 | 1.27 | 1.24 |
| Most disk use (GB) | 1.0 | 1.3 | 1.9 | 2.7 | 3.0 | 3.5 | 4.2 | 4.6 |

A collection with retention 0 then left 1.9 to 2.1 GB. Resident memory stayed at 0.90 to 0.93 GiB in the last minute of the run on the idle machine.

## The hour

`893b146`, with an index cache of 128 MiB, on a 32-core VM that ran nothing else but file edits. Each column is five minutes.

| From minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Near whole push p99 (ms) | 14.3 | 9.5 | 7.0 | 12.4 | 9.7 | 11.1 | 8.8 | 7.1 | 6.5 | 7.0 | 7.2 | 7.6 |
| Cores that the host withheld | 1.86 | 0.50 | 0.07 | 1.68 | 0.49 | 1.16 | 0.24 | 0.03 | 0.01 | 0.05 | 0.05 | 0.10 |
| Peak resident memory of a node (MiB) | 905 | 1,024 | 1,071 | 1,103 | 1,252 | 1,262 | 1,262 | 1,274 | 1,299 | 1,299 | 1,299 | 1,306 |
| Most disk use (GB) | 1.2 | 1.8 | 2.1 | 2.7 | 2.8 | 3.2 | 3.6 | 3.8 | 3.8 | 4.1 | 4.0 | 4.3 |

The p99 follows the time that the host withheld, and not the size of the store. The earlier hour's 1.68 in the west may have had the same cause.

## The smaller index cache was a mistake

The default was halved to save memory, in the belief that the page cache would serve the same blocks. With 4 million repositories, `bench fleet` then missed up to a third of
a near site's lookups at 20,000 reads/s, in two runs. In the second, the nodes were restarted with 256 MiB after 30 s of that traffic. The near lookup p99 fell from over 1,500 ms to 5 to 6 ms,
with no miss. The filter and index blocks of the deepest level probably no longer fit. The default is 256 MiB again.

## A compaction that failed during moves

"Data file still has live_bytes" was logged while seats moved. The removal of a repository hides all its objects at once, and deletes them a page
at a time. A compaction in between could not move the hidden entries, and their bytes still counted as live. It kept the file, and the next
deletion made the file a candidate again, so nothing was lost or leaked. A move now waits for the removal.
