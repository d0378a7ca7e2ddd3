# Copying a seat

## Problem

A new occupant needs the registers and votes of three other voters for every repository of a group, and their objects. Most
repositories are tiny, so a request or a sync per repository would dominate. A few are large and change during the copy.

## Decisions

- **Pages by repository id.** Each source returns its next 512 repositories. The occupant imports up to the smallest end, so
  each repository is covered by three sources, and the sources may differ between pages. The cursor is one log record
  after the imports, and needs no sync.
- **Sources read cold repositories from the index**, with a private object cache, so a copy evicts nothing that clients use.
- **The previous occupant is a fallback.** With three other voters as the only source, a planned move followed by two lost
  disks left two voters and a group that could never recover, although three complete copies existed.
- **A frame of a newer epoch waits** for the adoption instead of being dropped, and an adoption restarts the affected
  replicas. Otherwise each change would cost the 200 ms attempt timeout. The gain was not measured.
- **A pending move in the map.** The first version raised the epoch first, so a group had four voters for the whole copy. The
  alternative was a plan in the memory of the planning node, without a format change; it would lose hours of copying whenever
  the planner changes. The destination runs the ordinary copy twice. An incremental second pass would need a list of changes
  that includes votes; comparing all registers needs nothing new, and costs 4 KiB of `copy_rate` per repository.
- **The departing node proxies writes while the move is pending**, and reports of the destination say that it does not vote
  before it has even adopted the epoch. Neither gain was measured alone.
- **Changes of the local state share a sync**, an empty group records one phase instead of two, and 32 groups are copied at once.
- **The ref history is copied.** Without it, no replica could undo a forced update after all five seats had moved.

## Measurements of the first version

Provisional: single runs on a 32-core VM that other builds kept at a load average of 50 to 160. All five or six nodes and the
load generator ran on it, at a time when the receiver still validated each pack from a peer. No run had a wrong answer.

| Case | Result |
| --- | --- |
| One erased disk, 20,000 branches, 400 pushes/s | First answer after 0.12 s by proxy, ready after 5.1 s |
| Two erased disks, same load | Ready after 7.7 s; no push through the other nodes failed |
| One erased disk, 100,000 repositories and their names | 46 s in one run and about 10 s in the next, with 20 s and 15 s of CPU. `copy_rate` permits 6.9 s. |
| Add a node and drain another; 100,000 repositories, 400 pushes/s, continuous collection with retention 0 | Settled after 45 s; 13 of 12,000 pushes refused or failed, and p99 reached seconds |
| Move only the 20,000-branch repository, 400 pushes/s | Settled after 11 s; 1 of 8,300 pushes had an unknown outcome; p99 was 0.9 s for one 3 s interval, against 0.1 to 0.25 s in the others |

The last row includes the repeated copy of busy repositories, which was added because of the row above it.

## Measurements with pending moves

Single runs on the same VM, at a load average of 15 to 60.

| Case | Result |
| --- | --- |
| Erased disk, empty cluster of 256 groups | Ready after 0.24 s near and 0.77 s far |
| Erased disk, 150,000 repositories and their names | 10.8 s: 13,900 repositories/s, 16 MB/s of packs, 31 s of CPU. `copy_rate` permits 10.5 s, so batching is not the limit. |
| First pass over the 20,000-branch repository | 1.9 to 3.8 s for the refs and one pack, and 1.0 to 1.4 s for the history |
| Second pass | 0.1 to 0.4 s, or 2.4 s with three refreshes |
| Erased disk at 5,000 pushes/s into one repository | Not ready after 27 s with serial refreshes; ready after 11 s with parallel ones that stop when they gain nothing |

So an erased node's time was that of its largest repository, whose pack was [one stream](large-rebuilds.md). Each refresh also listed all 20,000 refs
as haves, and took 0.2 to 0.3 s whatever had changed. It now lists the old values of the changed refs and 256 others.

Two runs on an idle 32-core VM, with ten nodes, 400 pushes/s and 10,000 reads/s on the 20,000-branch repository. Each cell has
the median and the worst of the per-second p99 of whole pushes at the near sites. No request was refused or failed. The
first version was not run on that machine, so there is no ratio.

| Phase | Run 1 | Run 2 |
| --- | --- | --- |
| Healthy | 8.6 and 15 ms | 8.1 and 8.6 ms |
| Add a node | 2.5 s; 13 and 14 ms | 2.2 s; 8.3 and 9.9 ms |
| Drain one of its replicas | 5.4 s; 15 and 53 ms | 4.2 s; 12 and 25 ms |
| Move all five seats to dedicated nodes | 23 s; 14 and 73 ms | 18 s; 11 and 51 ms |

The durations include one second of waiting. In one run with five nodes and the standard load, an erased node was ready after
1.9 s near and 2.7 s far.

## What failed

- A wrong guess: that two syncs per group explained the 8 to 11 s of an erased node. That assumed 4,096 groups; the default is 256.
- Removing a former seat waited for two syncs per repository: 26 of 256 groups in about 45 s. With 128 repositories per pair
  of syncs, the last 87 groups took less than 10 s.
- Found by reading, not by a test: anti-entropy stopped at the first change of a seat that was still being copied, which
  blocked all other groups of that peer. It now skips such changes and returns to them.
- Also by reading: a listing of names could count a former occupant in its majority. It now needs three answers of one epoch.
- Found by `refquorum check`: after three founders had been replaced, the other two were erased and never joined, because their
  `peers` named no node with a map. The voters of group 0 now offer the map to a member that answers but does not list them.
- Also by reading: after a site outage longer than `replacement_timeout`, the last node to return was marked dead at once.
