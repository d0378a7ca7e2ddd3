# B250: a damaged duplicate counted as a copy

- **Finder:** an independent tester (a model).
- **Symptom:** a replica with an undetected damaged blob dropped the intact copy in a push, and voted. The loss of two other disks lost the blob.

| Where a duplicate was dropped | Now |
| --- | --- |
| Insertion: pushes, JSON commits, attachments, peer fetches, seat copies | The stored entry is verified before the new objects become visible, and a damaged one is replaced whole. |
| A large push: the replica had the new value, or the generated pack omitted the object | The replica downloads and inserts the pushed pack. |
| An attachment that is deferred, or precedes an erasure | Its duplicates are verified on arrival. A damaged one prevents the vote until its repair. |
| Packing of the young tier, and merges | The oldest packed entry is verified. If it is damaged, the duplicate becomes its repaired copy. |
| Collection of the young tier, and of the packs | The same |
| A repair, which asked only peers | It first tries the local duplicates. |

## Options

| Option | Result |
| --- | --- |
| Always store the new entry | Not built. Deltas could form cycles, readers would lose their entries, and a repeated import would double the repository. |
| Send the pushed oids, for each replica to look up | Not built. It doubles the lookups of a push without duplicates. |
| Verify the closure of the new value | Not built. It costs every push a traversal. |
| Verify what the existing lookup finds, and always send the pushed pack | Chosen. A push without duplicates gets no further lookup or read. |

The first guess was that insertion alone had the bug. A small push beside a damaged packed entry did store its copy, which maintenance then dropped.

## Cost

Median latency in ms of sequential raw pushes to five local nodes, in three alternating runs of the test profile. The machine had 32 cores and a load
average of about 30, so the last two rows are noisy. Each duplicate push has a new commit with its parent's tree, and all objects of that tree.

| Blobs | Before | After |
| --- | --- | --- |
| One of 4 KiB, new | 3.7, 3.7, 3.6 | 3.6, 3.5, 3.8 |
| One of 4 KiB, duplicate | 3.8, 3.5, 3.6 | 3.6, 3.6, 3.8 |
| 100 of 500 bytes, new | 5.0, 4.3, 5.0 | 4.5, 4.6, 4.8 |
| 100 of 500 bytes, duplicates | 5.1, 4.4, 4.4 | 4.8, 4.5, 5.1 |
| One of 1 MiB, new | 28.6, 27.9, 26.5 | 27.3, 26.9, 29.0 |
| One of 1 MiB, duplicate | 20.7, 17.5, 18.9 | 27.4, 26.5, 28.4 |
| One of 1 MiB, edited and sent whole | 28.5, 26.7, 29.0 | 28.4, 30.2, 30.4 |
| 5,000 of 500 bytes, new | 106, 88, 85 | 74, 92, 114 |
| 5,000 of 500 bytes, duplicates | 93, 81, 80 | 85, 101, 115 |

A generated pack could turn an edited whole blob into a delta. Now the peers store it whole until packing, as the coordinator always did.

## Limits

- A push does not verify the stored objects that it only links to or uses as delta bases. The scrub does.
- A large push is proposed once three replicas have inserted its pack. A further replica that already had the new value can vote before its own download ends.
- A replica of release 0.6.0 that has the new value of a large push downloads and verifies nothing.
- A replica that receives an Accept without its attachment verifies the objects that the transaction lists ([B273](b273-vote-without-attachment.md)).
- The blocking pool of a node verifies the large duplicates of at most 64 frames. The node drops further ones, and their senders repeat them.
