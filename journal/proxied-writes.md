# The outcome of a proxied write

## Problem

With more than five nodes, most writes reach a node without a seat, which proxies them. If the replica stopped in the few
milliseconds of its commit, the client got an unknown outcome although four replicas were up. The promise check on ten nodes
found this in three runs of five (`promise-check.md`, finding 2). Sending the write to a second replica is wrong: if the first
has committed, the second rejects it as stale, and if the ref has since been reset, it commits twice.

## Options

| option | round trips between the two nodes | why not |
| --- | --- | --- |
| Send the body only after `100 Continue` (built first) | 2 | Covers a replica that had already stopped, not one that stops later. |
| The proxying node reads the versions and fixes the transaction | 2, and a barrier | It would have to know the new values, so it would validate the pack without having the repository. |
| A request tag in the register, and a version bound | 2 | Changes the stored format, and needs a second rule for the outcome. |
| Any replica may run the write, and asks the proxying node for earlier claims | 2 | A refusal from a replica that never asked is not valid, so each hop must track who has asked. Dropped on paper. |
| The replica claims its transaction; the proxying node settles it | 2 | Chosen. |

The claim takes the place of `100 Continue`, so it adds no round trip. It needs no new safety rule either: settling is what a
reader does to an undecided transaction, and the outcome follows from the registers by the existing rule.

Two details came from thinking about a second hop. A node in the middle must pass each claim upstream before it grants it. And a
node keeps all claims of an attempt instead of the last, because a delayed claim could otherwise replace the one that committed.

## Result

The simulation settles fixed transactions from random nodes, and detects a settlement that reports an undecided transaction as
superseded. Seed 103 on ten nodes, which had failed, passed with 73,675 operations. A proxied commit creation whose replica stops
after the commit still gets 504, because the response needs the commit's tree; a retry with its idempotency key returns it.

The same run had a refusal after 2.03 s. A request can wait for a majority twice, at two nodes or for the name and then the
repository. A replica that already knows that it has no majority now refuses after 0.5 s instead of 1.5 s.
