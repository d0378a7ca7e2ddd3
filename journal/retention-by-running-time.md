# Retention by observed running time

## Problem

Replaced values, deleted repositories and receipts expired by an estimate of the time of day. A jump of all clocks for 25 s
deleted all of them (B251). Two clocks that were behind and a third that was later ahead expired a repository after 16 s (B252).
A suspension shortened the retention (B242), and a late date kept a value beyond a purge (B204).

## Ages

| Option | Result |
| --- | --- |
| Rewrite an age in each row periodically | Rejected: an idle repository would cost writes. |
| One logged counter per node, whose value each row stores | Chosen. The counter stays 0 until version 7, so a row without the field starts at age 0, no migration runs, and version 6 keeps its bytes. A crash only sets the counter back. |
| Store the start in the register | Rejected: a purge of tombstones rewrites all registers, so the receipts of a busy repository would never expire. A row keyed by the name and a hash of the value survives it, and can be copied before the register. |

## Three observations

Only three replicas may hold an entry, and after the first deletion there are two.

| Option | Result |
| --- | --- |
| Each replica deletes by its own age | Rejected: one fast monotonic clock removes a holder. |
| A replica without the entry consents | Rejected: one fast clock and two replicas that missed the change are a majority. |
| Three ages, or three voters without the entry | Chosen. Any three voters include a holder, so the second case proves an earlier deletion. With a node down, two against two waits. |

A copy takes the lowest age of its sources. I expected that to tolerate two fast monotonic clocks in all cases. The model refuted it: if the other
two sources have missed the change, the fast one is the only source, and its age spreads. A copy from the previous occupant has one source
too. The docs state that limit, and the model has at most two seats that are fast or have missed the change.

## Purges

A version horizon for each ref that ever existed has no bound, because agents create and delete millions of branches. Nor can a purge name an entry
that has expired on all voters and returns with a restored disk. Both cases leave an entry that three voters lack, so each replica deletes all such entries after a purge,
and the register may forget a ref once three replicas have deleted its entries. This generalizes the rule for failed votes.

I had assumed that the version of a ref never decreases. A recovery reverts it, and the horizon would then have purged new changes at once. Entries and horizons
therefore have the epoch of the latest recovery.

An age starts some milliseconds after the date of its change, and omits each restart. A purge that refused at once would mostly fail in a busy repository, so it waits for up to 30 s.

## Review

- A prepared node still deleted by date, although a peer may already be active. It now deletes nothing, and refuses a purge with a retention above 0.
- The queue of collections follows the time of day. A collection during a jump of 400 days scheduled the next one 400 days late, so an idle repository kept its replaced values. Each poll now
  moves such a due time to one retention from now. A queue in running time would be exact, but needs a migration of the stored one.
- No random schedule had a purge with a retention above 0, which alone enables the deletion of young orphaned entries. One test now adds those purges.
- The fallback values are no derived table. No other replica has, lists or copies them, so they expire by the local age.

## Cost

Five debug nodes on one machine with a load average of 30, 300 pushes/s for 15 s, alternating:

| | CPU time of all nodes per push, ms | Mean |
| --- | --- | --- |
| Before | 5.40, 5.56, 5.42, 5.57, 4.98, 5.46 | 5.40 |
| After | 5.57, 5.62, 5.64, 5.83, 5.24, 5.36 | 5.54 |

The ranges overlap, but five of six pairs are higher. In a profile of the same load, all recording of the history takes 1.0% of the samples, including
the part that existed before, and the running time 0.01%. A push sends no further message. A node appends at most two small records per second
for the counter, and one per 10 s while it is idle.
