# Ending access at a revocation

A read learns of a revocation from its barrier. A write relies on a barrier of its group from the last 2 s, and a
revocation that some node has not confirmed is acknowledged only 2.5 s after a majority of every group has it.

## The problem

At 177bcd3 a token was checked once, against the local list, when its headers arrived. So a body that followed later, an
open long poll, and any request on a node that had missed the list all outlived a revocation. Five of the six tests in
`tests/integration/revocation.rs` failed there; the sixth keeps the upload that may finish.

## Reads

Every frame carries the version of its sender's durable list, and an acknowledged list is on a majority of every group.

| option | result |
| --- | --- |
| Hold a frame with a newer version until the list is adopted, as for a newer epoch | Not built. Each revocation would delay votes and reorder frames, and a gap makes the next barrier replies complete. |
| Deliver the frame, and let reads wait for the highest version ever seen | Not built. If the only node with that version is lost in a recovery, all reads stop until a restart. |
| The same, only if such a frame arrived during the read | Chosen. It costs one atomic load per read. |

## Writes

The first plan was for acceptors to drop the Accept of a coordinator with an older list. That is wrong. A push with a held
ballot asks nobody before it votes, so two absent nodes P and Q can both log it. A later recovery that hears P, Q and one other
node cannot tell this from a write that a third node had completed before the revocation, and must commit it. With an
acknowledgement by majorities and without clocks, a write therefore needs a round trip before its first vote.

| option | cost |
| --- | --- |
| A barrier before each write | One more round trip per push: 1 ms near, 25 ms far. |
| Acknowledge only when all nodes have the list | 504 whenever any node is down. |
| A barrier within the last 2 s, and a wait in the revocation | Chosen. A push has the barrier of its advertisement. A write without one, to a group that this node has not used for 2 s, takes one more round trip. |

The wait assumes that monotonic clocks run within 25% of each other. It holds across SIGSTOP. No answer about a ref depends on it.

Only voters with the revoking node's map count toward a majority. A joining seat must not: its predecessor and two nodes that
lack both the map and the list are still a majority of the old epoch.
