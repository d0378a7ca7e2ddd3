# Pruning revocations by a deadline in the token's id

[The log](revocation-log.md) has since replaced the list, its limits and its costs. The deadlines and the age remain.

## Problem

The list is bounded, so it replaces pruned entries by a summary, and rejects every token that the summary covers. The summary was the latest pruned expiry.
Clocks that were ahead for long enough raised it beyond the true time ([B271](bugs/b271-long-clock-jump-prunes-revocations.md)).
A summary may cover only tokens whose TTL has really elapsed, and an expiry time does not show that.

## Options

| Option | Result |
| --- | --- |
| A [settled time](fresh-clocks.md#pruning-revocations) per node | Built and removed. It follows a jump of over 24 hours. |
| Several ranges of pruned expiry times | Not built. The true time later reaches the range of a jump, and new tokens fall into it. |
| Prune an entry once it has been observed for its token's TTL | Not built. It needs the TTL and an age per entry, and the expiry of a token from the jump still covers all others. |
| Prune only the earliest entries of a full list | Used for overflow only. Each revocation rewrites the whole list, which would always be full. |
| The list has an age, and each token's id has the age by which its TTL has elapsed | Chosen. |

## Why it holds

A commit raises the age by the whole minutes for which its node has observed the current age, and by at most 10.
A token that is issued at age A gets the deadline A + TTL + 60 minutes. The first later increase can include 10 minutes from before the issue.
Each further one was measured entirely after it. So the age exceeds the deadline only after the TTL, even if the issuer's list was 50 minutes behind.
Without the maximum step, a month without revocations would be added at once, and pass the deadline of a token from a minute ago.

An entry is pruned if the age has passed its deadline and the clocks have passed its expiry. The summary is the maximum of each, and covers a token only if it exceeds neither.
It always covers the pruned tokens. It covers a valid one only if the age is wrong as well as the clocks: monotonic clocks that run fast, an issuer that is further
behind, as after a recovery that lost the list, or a token of another cluster. Even then a new token works, because its deadline exceeds the age.

No node stores anything of its own, and a restart only delays pruning. With rare revocations the age lags, but each of them adds 10 minutes, so the list keeps about
six entries per hour of TTL and margin. The age and the summary are maximums, so they merge in any order, and would fit the records of a sequenced log.

## Cost

- An id has 40 random bits instead of 64. Ids can collide only within one second of expiry. At 10,000 tokens per second, one revocation in 10^8 ends a second token.
- Admin tokens are signed offline, and have no deadline. Neither do tokens from version 6. In a cluster that has pruned nothing under version 6, their entries stay until the list has 150,000.
  Restored entries stay until the new cluster reaches the age of the old one, or until that limit. Each adds about 24 bytes to every later revocation.
- On overflow, the earliest expired entries are pruned by the clocks alone. That covers a valid token only if 150,000 entries expire no earlier than it does.
  Refusing instead would fill the list permanently, as in [B177](bugs/b177-revocations-by-id.md).

## The entries of version 6

The first version kept them permanently. At 20,000 revocations per hour and the default TTL, a list has 40,000 entries at the upgrade, so every later revocation would have rewritten twice as many.

Pruning them by the clocks of the upgrade would restore one trigger of B271. But the list already has a time that has passed: `pruned_until`, which in a busy cluster is an hour old.
While entries without a deadline remain, each commit adds its step of the age to that time, but never advances it past the clocks. The test is `entries_of_version_6_are_pruned_by_running_time`.
An export does not include that time, so this does not prune restored entries.

After a rolling upgrade from 0.6.0 with 40,000 entries, the first minute pruned 332 of them. In that one run, of a development build on a loaded machine, the median of
15 revocations was 0.4 s with 40,000 entries, 0.6 s with 80,000 and 1.1 s with 150,000.
