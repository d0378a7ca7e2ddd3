# Large ref transactions

Large updates of a repository commit one at a time, large steps run on blocking threads, and large messages travel on their own
connections. Reads of another repository then no longer fail beside them.

## Problem

Five nodes with two workers each share six cores of a busy 32-core VM. Each node gets one transaction at the same time, while two
clients per node read `main` of that repository and of another. Single runs; 0.1.0 is a release build, and the new code a dev build, so only the counts compare.

| Version | Names per transaction | Statuses | Failed reads of the other repository | Sent between nodes | After a restart: failed reads, sent |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 29,000 of 1,000 bytes | 2 × 200, 503, 2 × 504 | 65 of 537 | 14.3 GiB | 0 of 350, 1.3 GiB |
| 0.1.0 | The same, with 484 components | 503, 4 × 504 | 213 of 1,513 | 2.6 GiB | 125 of 170, 2.8 GiB |
| 0.1.0 | 15,000 of 1,000 bytes | 3 × 200, 2 × 504 | 67 of 200 | 11.6 GiB | 131 of 427, 18.4 GiB |
| new | 15,000 of 1,000 bytes | 5 × 200 | 0 of 2,799 | 2.7 GiB | 0 of 467, under 1 MiB |
| new | 100,000 of 35 bytes | 5 × 200 | 0 of 3,097 | 1.0 GiB | 0 of 548, under 1 MiB |

The causes were these:

- Steps of a second or more ran on the one frame thread, and frames of 30 MB delayed heartbeats and filled the send queue.
- A replica repeats its request for a complete reply every 80 ms or so, and the peer built the whole reply each time.
- Timeouts counted registers and not bytes, so Prepares and Accepts were sent again before their answers could arrive.
- Every overlap query looks up each directory of a name, so the time grew with the square of a name's depth.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Large replies | Pages of a barrier reply, each one frame | Covers neither the Promise nor the Accept of a rename, which list every register. The receiver must still hold all pages, to merge them at once. Not built. |
| | Any large message as the body of a request (chosen) | No frame limit, flow control by TCP, and the response tells the sender when the peer has processed it. A node that missed 182 MiB of refs caught up, with 0 of 1,235 other reads failing. |
| Repeated requests | Backoff at the requester | Delays the first useful reply of a peer that returns. Not built. |
| | The sender ignores them while a large message is in transit (chosen) | Equal to a lost message, so no safety rule changes. The simulation injects it. |
| `max_refs_size` | Count only pending growth | Five nodes that start together know nothing of each other. Kept for small updates. |
| | Acceptors refuse votes above the limit | Majorities still admit 5/3 of it, and recovery would need an exemption. Not built. |
| | A lock register that the transaction deletes (chosen) | Exact among large updates, with no clock in the argument, for one more small commit. A stopped holder delays the next large update by 15 s. |
| Large pushes | Split one into several transactions | A proxied write could end half committed. Not built: 16 MiB holds 100,000 names of 100 bytes. |
| A scope's tombstones | Count them against its limit | An agent that has deleted everything stays blocked, because a small or a large directory is not purged. They may add half of the limit instead, and the next creation then purges them. |

## Concurrent small updates

With the lock alone, 100 concurrent updates of 10 refs took a repository to 8,444 refs where 7,884 fit in 8 MiB.

| Option | Result |
| --- | --- |
| Every update takes the lock near the limit | Serializes creations, and an update that was checked earlier can still commit later. Not built. |
| Each node may use a fifth of the remaining room | A delayed update keeps its old, larger share while the others use the rest. Not built. |
| A fixed allowance per node, reserved below the limit and renewed by a read (chosen) | Costs 2% of the limit, and at the default one background read per 192 KiB of growth. |

## Copies of a transaction

Every replica reported a large vote, and then its registers, to each peer that asked: up to 20 copies each, beside 4 Prepares and 4 Accepts.
The rename of a repository with 182 MiB of refs sent 6.7 GiB and raised a node's peak memory from 1.0 to 2.8 GiB.

Incremental replies now name such a transaction by id. Listing the known ids in the request was not built: a request often leaves before its sender
has processed the Accept. Single runs of dev builds on a busy machine, with a reader of the repository on each node:

| Sent between nodes | Before | With ids |
| --- | --- | --- |
| Three transactions of 15 MB of names | 1,633 MB | 365 MB, or 8 copies |
| The rename of that repository | 1,453 MB | 543 MB, or 12 copies |

A replica that lacks the Accept still gets a complete reply from each peer. Large messages are charged to the memory budget without waiting: a sender holds its
charge until the receiver has processed the message, so two nodes would wait for each other.

Reads of the
repository itself wait for its large steps, and a few are refused.

Wrong guess: a `git push --mirror` of 20,000 new refs seemed to hang in the server. `git send-pack` had not sent its POST after 200 s.
