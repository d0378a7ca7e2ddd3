# The length of a tombstone purge

## Problem

Updates in a directory wait while its tombstones are purged: about 250 ms for 20,000, and up to 1.5 s under `bench churn`. The main job has
no purge, because the push after a deletion creates the name again: about 400 tombstones exist at a time.

## Options

Single runs of `bench churn --names 200000` on a 32-core VM with a load average of 70 to 90, so the rates are not comparable. The figures are
of `branch_deletion` at all sites, as the range over the four phases.

| Version | p90 (ms) | p99 | Longest | Deletions/s |
| --- | --- | --- | --- | --- |
| A purge at a maintenance pass, once tombstones outnumber all live refs | 85 to 101 | 354 to 614 | 464 to 749 | 1,437 to 1,944 |
| Also a purge of a small directory, soon after its 2,048th tombstone | 216 to 369 | 338 to 659 | 436 to 793 | 744 to 1,119 |
| The same, and an exclusive promise drops the promises in its directory | 163 to 176 | 264 to 369 | 352 to 517 | 1,286 to 1,392 |

Wrong guess: the cost follows the tombstones. Smaller purges alone were worse, because each Prepare and Accept of the directory also scanned
every promise of the last 30 s in it, which is one per created name.

In a trace of the last version, a purge of about 3,000 tombstones took 18 to 130 ms, and the longest deletion at a near site took 146 to 233 ms.
A purge first waits for the node's own updates, then recovers the 30 to 75 that other nodes have in flight, and usually needs a second attempt.
Two replicas often started the same purge, so the chance per tombstone was divided by four before the runs below.

## The threshold

Single runs at load averages of 20 to 85. "Before" is 6f4195d. The saturated runs are the command above. The moderate ones add
`--names 44000 --concurrency 8`, which deletes 2,200 names a second; they cover creations and deletions.

| `min_vacuum_count` | Saturated: deletions/s | Longest (ms) | Moderate, east: p99 (ms) | Longest, east | Longest, all sites |
| --- | --- | --- | --- | --- | --- |
| Before | 1,993 to 2,964 | 670 | 5.5 to 6.9 | 76 | 177 |
| 20,001, which is close to no early purge | 1,578 to 2,123 | 1,104 | | | |
| 8,192 | 1,115 to 1,414 | 1,241 | | | |
| 4,096 | 1,387 to 1,435 | 520 | 4.9 to 10.6 | 86 | 143 |
| 2,048 (chosen; two saturated runs) | 1,224 to 1,403 | 461, 558 | 6.3 to 22.0 | 36 | 120 |

The first saturated run had a load average of 30, and most others 55 to 85. The choice gives the shortest wait, at a price: more purges delay more
updates in the directory, and saturated churn loses about a third of its rate. A purge that needs no exclusive ballot, such as one of a range of names below a
version, would avoid both. It changes the protocol and was not built.
