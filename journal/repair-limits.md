# Limits of repairs, and returning nodes

**Conclusion.** A repair respects free space and 1.25 times a node's share, and a node first regains the seats whose data it has. A site whose
lost nodes return one by one keeps all of its seats.

## Problem

B262: a site of eight nodes was declared lost, and rebooted 2 s apart with intact disks. The first two nodes got all 1,640 seats, and 76% of the seats
ended on another node. The planner knew neither free space nor retained data. The lower bound is no move, and a copy of only the updates that the site missed.

## Options

| Option | Verdict |
| --- | --- |
| Only the limit of 1.25 times a share | Not enough. Each returned node would still take a quarter of a share from the nodes that follow it. |
| The return of one lost node makes the others of its site wait for `replacement_timeout` | Chosen, with that limit. The map stores it, so it survives a change of the planning node. |
| Record former occupants in the map | Not built. The map does not know whether a disk still has the data. |
| Group sizes in heartbeats | Not built. Every heartbeat would carry them, although only a move needs them. |
| The planner asks all nodes while the map is unbalanced | Chosen. A node reuses its scan of the sizes for 50 times its duration, which is 2% of a core. |

## Results

20 processes in sites of 8, 8 and 4, with 256 groups and 300 repositories of 50 KB, under `refquorum check`. One run of a debug build on a shared machine, with no
violation in 82,489 operations. A node has 64 seats, and 3.8 MB of those repositories. The copied bytes include what the check pushed meanwhile.

| Event | Seats on another node afterwards | Copied by a returning node |
| --- | --- | --- |
| The site of B262 | 0 of 512 | 0 to 0.6 MB |
| One node is declared lost, and returns after its repair | 0 of 64 | 0.3 MB |
| The same, with a return one second after the declaration | 2 of 64 | 0.2 MB |
| An occupant of group 0 is shut down for 68 s | 0; that seat had moved, and returned | 0 |

The third row misses the target of 1%, and its cause was not traced. The test `repair_waits_until_the_spare_node_has_space_for_the_group` covers the free space.

## Wrong guesses

- The first version kept a returning node's former groups for `replacement_timeout`, whatever happened. An erasure in such a group did report the node, but got 504 for up to 30 minutes,
  and `cluster wait` was no remedy. The erasure now requests the removal, which costs a full copy of that group if the seat returns.
- It also kept them at cluster version 6, where no planner asks for them.

## Limits

- In a site of fewer than five nodes, the others cannot take all seats of a lost node within their limit. With five, the last node with room may already be in the seat's group.
  The rest have four replicas until `replacement_timeout` or `cluster replace`.
- A node that a timeout has marked dead returns as dead, and removes its data before an operator can activate it.
- `copy_send_rate` and the resumption of pack copies have not been measured.
