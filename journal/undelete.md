# Retaining deleted repositories

## Decision

A deletion writes the state `Retained` into the root register and changes nothing else. The deleted repositories of a name form a
linked stack through their roots. Undeletion, purge and expiry are compare-and-swaps of a root. A retained repository is an ordinary
replica, so seat copies, catch-up and the ref history needed no change.

## Problem

In 0.1.0 one `DELETE` destroyed a repository, while a deleted branch stayed restorable for 14 days.

## Options

These were compared by reasoning; only the chosen ones were built.

| Where the deleted repositories of a name are listed | Objection |
| --- | --- |
| Only the last one, in the entry | After delete, create, delete, no purge can reach the first. |
| All of them, in the entry | A job that recreates one name every minute retains 20,000. Each creation would rewrite about 300 KB. |
| Under generated names, by a rename | Needs a counter per name and a second group, and the purge has to list names. |
| **A pointer in each root** | A purge reads the roots one after another. Every other operation has a constant cost. |

| Who ends the retention | Objection |
| --- | --- |
| Each replica, when it collects | A replica that missed an undeletion collects the objects of a live repository. |
| Any replica commits it, by a timestamp in the root | One clock that jumps ahead destroys every retained repository of its node; one that is behind writes an old timestamp. |
| **Committed once three replicas have each measured `retention`** | A new replica starts its own measurement, so three replacements extend the retention. |

The due time is an entry in the existing collection queue, so an idle or retained repository costs no timer and no scan.

## Purge

A purge that removes only the newest repository would let an operator purge an accidental recreation and then undelete the original.
It was rejected because a purge fails whenever a replica is down and must be repeated, and each repetition would destroy one more
repository. A purge of all of them is idempotent. `deleted_only` covers the name that is in use again.

It writes several registers in several groups, and is still linearizable because it proceeds from the oldest: the absence of a
repository is observable only when it is the top of the stack and the name is free, and at that moment the whole name is empty. The
targets are fixed by one snapshot. A first design repeated until the name was empty; it could take effect twice, before an undeletion
that answered 404 and after a later creation.

## Details that the first design missed

- Two undeletions that write equal entries let a concurrent creation replace the entry of the second. Each entry has a nonce.
- An undeletion that finds nothing must read the entry and its root again. Otherwise it can answer 404 for a name that was in use
  during all of a concurrent purge.
- A rename must leave the old entry if it points to a predecessor.

A token contains the repository's serial XOR its number of undeletions. Tokens of 0.1.0 thus stay valid, with no new token format.
