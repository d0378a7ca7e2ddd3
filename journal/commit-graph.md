# A commit graph whose positions address the packs

**Decision.** Each segment stores its commits in topological order, with the end of each commit's objects in its ranges. The position is the
generation number. A fetch selects runs of positions and copies their bytes, so no bitmap is needed. One `CommitGraph` serves all walks.
[docs/packs.md](../docs/packs.md#commit-graph) and [docs/fetch.md](../docs/fetch.md#copies-from-segments) describe the result.

## Problem

Six walks each inflated commit objects, ordered by commit time. A fetch 10,000 commits behind generated 80,000 objects one by one, at 18 times
stock Git's CPU time. Landing, merge bases and logs needed exact answers with any commit times.

## Measurements

CPU-seconds of the serving node over HTTPS, without its scrub thread, alternating with Git 2.47's `upload-pack` into a pipe, with bitmaps and a commit graph.
Each range covers the first such request to each of three nodes, for the default branch only. Builds without link-time optimization, on a shared 32-core
machine at a load average of 55 to 100, which inflates both sides.

| Request | Large repository | Stock Git | Git's history, imported | Its last 3,000 merges as pushes | Stock Git |
| --- | --- | --- | --- | --- | --- |
| Full clone | 1.57 to 1.83 | 10.5 to 12.9 | 0.54 to 0.70 | 0.49 to 0.57 | 2.1 to 2.8 |
| Blobless | 0.84 to 0.96 | 8.7 to 9.2 | 0.25 to 0.38 | 0.20 to 0.32 | 1.0 to 1.5 |
| Treeless | 0.30 to 0.35 | 1.3 to 1.6 | 0.11 to 0.16 | 0.07 to 0.08 | 0.33 to 0.56 |
| 10,000 behind | 0.048 to 0.076 | 1.0 to 1.3 | 0.23 to 0.30 | 0.09 | 0.63 to 1.15 |
| 100 behind | 0.032 to 0.074 | 0.045 to 0.057 | 0.030 to 0.037 | 0.014 to 0.021 | 0.031 to 0.057 |

The last row is no better than Git if the newest segment is full, because its whole index is scanned. A full clone from an empty page cache read 1.000 times its
1.2 GB. Stock Git found the same objects as in its own full, partial and shallow clones of Git's history.

## Options

| Question | Chosen | Rejected, by reasoning unless a figure is given |
| --- | --- | --- |
| Generation number | The position. It survives merges of segments, which concatenate their graphs. | Git's levels or corrected dates prune as well, but address no bytes. |
| Reachability | A flag for commits that reach all lower positions. It ends ancestor tests, merge bases and selections at the first commit of the first-parent chain. | Bitmaps: 1 MB each before compression, and a second order of the objects |
| Unpacked commits | Ranked above all packed ones, as in Git | Numbering them needs a walk of a whole unpacked import, or an entry per commit in memory. |
| The entries of a span that starts within a segment | One scan of the segment's index | A reverse index costs 3 bytes per object on every disk. Inflating finds the boundaries, but not the oids of the omitted bases. |
| The scan of the young tier for clones | Deleted: 900 lines, and a second order of the node's index | It served only a history that is not packed yet. |

## Each change by itself

Git's own history, CPU-seconds of the node, on the same busy machine.

| Change | Before | After |
| --- | --- | --- |
| A fetch 10,000 commits behind copies spans. Before is a replica without segments. | 7.7 | 0.26 to 0.38 |
| The scan reads 64 blocks at a time and decodes only a record's last varint: a fetch 100 commits behind | 0.075 to 0.165 | 0.030 to 0.037 |

The profile of a clone had 31% in SHA-1, a third of that in collision detection, and 15% in wakeups for chunks of 64 KiB. The trailer now uses plain
SHA-1, and chunks have 256 KiB. The two were not timed separately: together, with less load on the node, they took the large repository from 2.9 to 1.3 to 1.5 ns per byte.

## Wrong guesses

- "Packing makes the scan unnecessary." One of three replicas put an import into a branch pack, because its ref arrived after the examination, and then
  served full clones at 17 CPU-seconds instead of 0.6 for ten minutes. A new branch pack now causes further examinations, and so does a clone after a restart.
  The cost remains for the minute in which an import is packed.
- "Large pushes are slow because the machine is busy." The connectivity check resolved each new tree from the start of its chain. It now has a cache of its own. The gain was not timed by itself.

## Not done

- Branches outside the default branch, and fetches of shallow clients, are generated per object. A first clone of all 20,000 branches took 16.7 CPU-seconds against
  Git's 8.2, half of it in the delta chains of trees. Reading those from the base pack showed no gain: 19.0, in one run
  after a restart at a load average of 150. A recursive listing of 57,244 entries then took 0.76 CPU-seconds.
- A page of a log resumes from the last commit that was alone in the walk. Git's history has few, so 20,000 commits in 21 pages cost 1.7 times one `git log`.
