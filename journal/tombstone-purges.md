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
Two replicas often started the same purge, so the chance per tombstone was then divided by four; that was not measured.

More purges delay more updates, each for less time: the p90 rose while the maximum fell. A purge that needs no exclusive ballot, such as
one of a range of names below a version, would avoid the wait. It changes the protocol and was not built.
