# Clones of the large repository

Full, blobless and treeless clones copy ranges of the history packs. Depth-1 clones copy a base pack of a recent tree. Both go
through the `PackPrefix` of the one generator, which adds the rest. No commit graph or bitmap exists yet.

## The problem

At 177bcd3 every shallow or filtered clone cost an index lookup and a read per object.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Which segments may a clone copy? | Those whose tip the default branch reaches; those whose tip the wants reach | The second. It needs only a walk of the unpacked commits, and stays exact after a forced update. |
| Exact depth-1 packs? | Skip the replaced entries, which breaks offset deltas and needs a table per object; send them | Send them. They are earlier versions from the same history. The snapshot's commit is left out, because its parent would be missing. |
| When is a snapshot outdated? | List the increment once to decide and once to send, as before; let each clone record its increment | The second. |
| Delete the scan of the store? | | Not yet: an imported history has no segments until it is packed. |

## A quadratic validation

The first import of the large repository timed out on its second pack. The validation compared each new commit with the stored
parent's tree, with a new set of visited trees each time. One set for the whole pack took the test's 100 commits from 7,289 lookups to under 500.

## Measurements

Alternating runs on a 32-core VM, 177bcd3 against the new code, with the same generator. The changes were not timed separately. Times are in ms.

| `bench` | measure | 177bcd3 | new |
| --- | --- | --- | --- |
| `--large --commits 40000 --blobless-clone-rate 0`, HTTP | Setup, s | 68, 69, 50 | 23, 25, 23 |
| | Near push p99 | 13.4, 13.9, 11.8 | 7.9, 8.4, 8.6 |
| | Near read p99 | 13, 34, 7.9 | 3.8, 4.5, 285 (send lag 95) |
| | Depth-1 clone, median | 3,637, 3,801, 3,064 | 406, 408, 391 |
| `--large --commits 40000`, HTTPS | Near push median | 10.4, 9.3, 18.1 | 8.1, 7.7, 8.6 |
| | Near push p99 | 50, 17, 67 | 15.5, 13.6, 17.4 |
| | Depth-1 clone, median | 3,523, 3,293, 4,948 | 496, 475, 510 |
| Small repository, HTTP | Near push p99 | 7.0, 6.9, 6.7 | 7.1, 6.9, 6.7 |
| | Cores of a node | 1.84, 1.76, 1.72 | 1.89, 1.81, 1.77 |
| `--post-only --push-rate 12000 --read-rate 0` | Near p99 | 30, 48, 23 | 36, 35, 65 |

The host was busy in most runs of the large repository, and over HTTPS the generator fell behind on both versions, so those tails are
not the nodes' alone. The 3% of CPU time was already there before packing, at c741597.

## Open

- HTTPS raises the near median from about 5.2 to 8 ms. That has not been profiled, or divided between the generator and the node.
- The generator's read threads must size themselves before the read latencies of these runs mean anything.
- A client's request builds the snapshot: 29 CPU-seconds with 600,000 commits. A branch that forked before the snapshot builds its own.
- A full clone costs twice stock Git's CPU time. How much of that is the unpacked tail, the pack checksum and TLS is unknown.
- On a machine with a load average of about 100, 600,000 commits were imported in 14 minutes. The million was not reached.
