# The outcome of an update that later writes hide

Each replica keeps the transactions that it saw commit for 5 s, and a coordinator whose registers no longer show an outcome asks
all of them. No stored format changes, and a push sends no further message.

## Problem

A coordinator learned its outcome from the registers. A barrier reply can skip versions, so after a purge or a rename, all written
names could be beyond the transaction's version without carrying its id. The outcome was then unknown, with no fault. In
`has_no_unknown_outcome_beside_vacuums`, the far node met this in the eighth simulated second. Settled claims had the same gap.

A second cause needs no merge: a push sends its Accept under a held ballot, an exclusive promise refuses it, and the purge takes longer than the
push's deadline of 1.5 s. Purges under churn have taken that long (`tombstone-purges.md`).

## Options

| Option | Result |
| --- | --- |
| Put the last writer's id in the read set, or the written version in the register | Decides an update of a live ref behind a purge. An absent name stays ambiguous: created and deleted, or never created; deleted by this transaction, or by another. Changes stored votes or registers. Not built. |
| Purge only old tombstones | Leaves renames, deletions and overwritten refs open. Not built. |
| Delay a merge while an own transaction is undecided | Nothing else delivers the skipped transactions, and reads wait. Not built. |
| Query the recent commits (chosen) | Covers every case, because the first transaction that supersedes another was applied whole by some replica. |

The memory is the write rate times 5 s, for transactions that were already allocated. A query scans them, newest first.

For the second cause, the deadline moves in steps of `attempt_timeout` while a majority is responsive, up to the timeout of the largest
overlapping transaction, exclusive promise or merge. Without a responsive majority nothing changes, so refusals are as fast as before.

## Held ballots

Discarding held ballots when a peer returns had replaced the floor in refusals. But a peer that restarts within `attempt_timeout` is never
absent: with a second near replica paused, the next push of each ref then took 5.7 ms instead of 1.4. A partitioned peer raises no floor.
Both rules are needed, and each has a test in `rounds.rs`.
