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
- **No bulk copy before the epoch rises.** It would shorten the time with four voters, but needs a second kind of seat in
  the map. Not built.

## Measurements

Provisional: single runs on a 32-core VM that other builds kept at a load average of 50 to 160. All five or six nodes and the
load generator ran on it, at a time when the receiver still validated each pack from a peer. No run had a wrong answer.

| Case | Result |
| --- | --- |
| One erased disk, 20,000 branches, 400 pushes/s | First answer after 0.12 s by proxy, ready after 5.1 s |
| Two erased disks, same load | Ready after 7.7 s; no push through the other nodes failed |
| One erased disk, 100,000 repositories and their names | 46 s in one run and about 10 s in the next, with 20 s and 15 s of CPU. `copy_rate` permits 6.9 s. |
| Add a node and drain another; 100,000 repositories, 400 pushes/s, continuous collection with retention 0 | Settled after 45 s; 13 of 12,000 pushes refused or failed, and p99 reached seconds |
| Move only the 20,000-branch repository, 400 pushes/s | Settled after 11 s; 1 of 8,300 pushes had an unknown outcome; p99 was 0.9 s for one 3 s interval, against 0.1 to 0.25 s in the others |

The last row includes the repeated copy of busy repositories, which was added because of the row above it. Its own gain is
not known. A delay remains when the new occupant starts to vote; the probable cause is that proxied requests wait for its
catch-up.

## What failed

- Removing a former seat waited for two syncs per repository: 26 of 256 groups in about 45 s. With 128 repositories per pair
  of syncs, the last 87 groups took less than 10 s.
- Found by reading, not by a test: anti-entropy stopped at the first change of a seat that was still being copied, which
  blocked all other groups of that peer. It now skips such changes and returns to them.
- Also by reading: a listing of names could count a former occupant in its majority. It now needs three answers of one epoch.
- Also by reading: after a site outage longer than `replacement_timeout`, the last node to return was marked dead at once.
