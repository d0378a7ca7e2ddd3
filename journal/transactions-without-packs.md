# Transactions carry no pack

## Problem

The starting design puts the pack and its prerequisites in the transaction. Then recovery must move packs between
acceptors, a promise reply may weigh a gigabyte, and a large push stays undecided, blocking listings, for as long as
its transfer takes.

## Options

| option | small push | large push | recovery |
| --- | --- | --- | --- |
| Pack in the transaction | One message | Undecided during the transfer | Moves packs |
| Always fetch first, then vote | Two more round trips, and five validations | Undecided for one round trip | Fetches |
| Attachment if small, otherwise fetch first | One message, one validation | Undecided for one round trip | Fetches |

## Decision

The third. The object store is closed under links, so "the new oids are present" is all that a vote needs, and the
protocol asks nothing else about objects. The attachment is an optimization that the host may drop at any time.
One fetch then serves large pushes, missing prerequisites, recovery, catch-up and seat copies.

The cost: a pack above 128 KiB is generated four times and validated five times, and a refused Accept leaves its
objects behind until the next collection.
