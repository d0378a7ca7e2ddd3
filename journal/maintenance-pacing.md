# Pacing the storage's maintenance

## Problem

In 45 minutes of the main job the push p99 rose by 1.22 to 1.30 times, and resident memory was still rising
([separate-machines.md](separate-machines.md)). `bench cleanup` had a p99 of 2.9 times healthy.

An accelerated run reproduced the work: `bench main --push-rate 1500 --read-rate 4000 --main-rate 11 --max-push-size 300000`
for 8 minutes with `retention = "60s"` and four workers. The 32-core VM had a load average of about 90, so only CPU samples and
memory mean anything. These are single runs.

## Findings

Wrong guess: the trace is the largest cost. In 100 s that held the end of a collection and its compactions, a node's samples were:

| Thread | Share | Share before, without a collection | Main cost |
| --- | --- | --- | --- |
| Indexer | 10.0% | 6.5% | A lookup and a B-tree insertion per moved or deleted object |
| Data compactor | 7.7% | 0 | Two lookups per moved object, mostly in partitioned filters |
| Collector | 4.3% | 0 | Not split; about half of a later trace was index lookups |
| Index compactor | 3.7% | 0 | The keys of the moves |

Each ran at a whole core while it had work. On a 4-core node that is up to all cores, and the replicas reach it together.

Memory went from 750 MiB before the second collection to 1,130 MiB after it, and peaked at 1,430 MiB in the third, at 700,000 pushes.
In a later run the allocator reported a peak of 912 MiB allocated for 1.1 GiB resident. No leak was found. The rise fits the caches, of
which the collector and the compactor fill the index's, and the census, which grows with the repository.

The push of about 1.1 s in each interval was not reproduced. Its length fits one lost SYN, which TCP repeats after 1 s.

## Options

| Option | Result |
| --- | --- |
| A low priority, or `SCHED_IDLE` for a trace that takes no shared lock | Not built. It starves on a saturated node, and covers only the trace. |
| Holes punched in data files, or a table of ranges per file, so that no key changes | Not built. Small files would still need the present moves, so there would be two mechanisms. |
| Pauses after slices of 0.4 ms, at a share that follows the write rate | Chosen. |

The first version always paused. In the collector's race test, whose pushers run in a closed loop, each collection then left
more garbage than it found, and the test did not end in 19 minutes. A collection now stops pausing after a growth of a quarter.
With the background share, one `POST .../gc` of `bench cleanup` took 12 to 16 s, so a requested collection gets half a core.

The following cut the work itself. They were not measured apart.

- A move looks up each object once instead of three times: the record names the source file, and the second check runs only after a deletion.
- The trace reads locations from the census, so it leaves the index's cache alone, and the second scan is gone.
- The filters of the tree's first three levels stay in memory, unpartitioned.
- Object keys go to a hash table, and from there to the table file without the skip list.
- The records of one group share an extent key.
- Compaction waits for a collection's last batch, and starts the writeback of its output while it writes.

A collection still reads the whole live repository. The growth rule makes its cost per new byte constant, but not its length.

## Result

`bench cleanup` on an otherwise idle 32-core VM; whole push p99 in ms at the two near sites.

| Version | Healthy | Cleanup | Ratio |
| --- | --- | --- | --- |
| Before, on a busier host | 14, 11 | 40, 31 | 2.9, 2.8 |
| Paced at the background share, 5 s of baseline, on a host with steal time | 12.6, 13.1 | 21.2, 16.8 | 1.7, 1.3 |
| The same without the compaction of `POST .../gc` | 7.1, 6.6 | 7.9, 8.1 | 1.1, 1.2 |
| The same without any collection | 7.0, 7.2 | 8.8, 9.3 | 1.3, 1.3 |
| Half a core for `POST .../gc` (d708888), run 1 | 11.4, 10.4 | 11.9, 13.2 | 1.0, 1.3 |
| Run 2 | 6.3, 6.4 | 9.2, 8.1 | 1.5, 1.3 |
| Run 3 | 6.8, 7.0 | 9.0, 9.1 | 1.3, 1.3 |

The first row is from another host and commit, so it does not show the gain alone. In the last three runs a collection took 7 to 11 s.
Each node therefore ran only two, and the phase lasted 17 to 21 s, of which only the first 10 have the resumed pushes.
