# An independent check of the promises of 0.7.0

A model that wrote none of the code listed the promises of the brief and the manual, and checked them with its own clients and checker, beside `refquorum check`.
The harness is not part of the project. It found one bug, [B405](bugs/b405-copied-directory-lost-at-power-loss.md).

## Promises and checks

| Promise | Check |
| --- | --- |
| An acknowledged update survives, no later read is older, and a wrong old value is rejected | Each value is unique and each push names its predecessor, so the final value determines the whole order. Every push, lookup, listing, advertisement, long poll and clone must fit it. |
| A rejected or refused write never happens | Its value is not in that order. |
| An atomic push is visible entirely or not at all | Three refs in three directories are equal in every view. |
| Every reachable object can be fetched | Full and depth-1 clones pass `git fsck --strict`. Files have their hashes, also beside forced pushes and collections with retention 0. |
| No answer without a majority | Two isolated nodes answer no read and decide no push. |
| The history has each acknowledged value once | Its pages equal the order. |
| A change lands exactly once | The final log has each acknowledged change once and no refused one. A repetition after a revert does not restore the file. |
| A feed has every acknowledged change, and only committed values | Two live and two resumed consumers. Versions agree with the order. |
| A keyed request takes effect at most once | Three concurrent duplicates, and later ones after the deletion of the ref or repository |
| A revoked token does nothing, and two wrong clocks change no expiry | Reads and pushes through all nodes, also paused ones |
| A write rule binds every later commit | The refs stay constant under the rule, beside forced pushes with slow uploads. |
| An erased object is on no disk, and is never served again | A search of all data directories, which finds the object before its erasure, and later reads |
| A site reboots beside a dead node with shutdown tickets | Its nodes become ready. An image with a redeemed ticket gives no stale answer. |
| Recovery needs no operator | Every node is ready within 90 s of each fault, the replicas converge, and no request takes 60 s. |

A further 78 assertions check single statements of the manual without faults, on landing, write rules, service tokens, receipts and erasure.

## Faults

Eight nodes serve HTTPS, each on its own ext4 loop device. Every run starts on 0.6.0, and upgrades node by node under load, with a downgrade, a partition, a power loss
and a kill during `cluster upgrade`. Random schedules follow for about four minutes:

- Pauses, kills, partitions, orderly reboots and seat moves, singly and overlapping.
- Two clocks that are wrong by 12 hours, or one by 400 days. Syncs that take 700 ms, and socket reads that take 20 ms.
- Power loss of two nodes, of all, and of the only three replicas with the latest updates, by ext4's shutdown ioctl without a flush.
- Erased, restored and corrupted disks, which start on the side of two replicas that have missed the latest updates.

Time limits below 60 s were not checked, because the machine had a load average of up to 110 on 32 cores. Neither were `declare-lost`, `cluster recover`, full disks or load balancers.

## Results

| Check | Result |
| --- | --- |
| Runs on 559d3663 | Two, with 15,049 acknowledged pushes, 44,078 reads, 2,838 acknowledged landings and 103 erasures: no violation. `refquorum check` beside the second had none in 58,828 operations. |
| With the fix of B405 | One run on 559d3663 and one on 459f7066, both development builds: no violation. `refquorum check` beside them had none in 61,326 and 81,670 operations. Without the fix, the new schedule for B405 fails. |
| The checker | It reported each of 18 violations that were injected into each complete history. |
| Negative control | With `fsync` disabled before the power loss, the run fails. |
| 186 reproductions of earlier bugs, on 559d3663 | 175 pass, and B33, B108 and B120 fail as listed. Six assume the export layout of 0.6.0, one that a large push is not streamed, and one that a recovery asks its sources once. Those eight pass when adapted. |

B405 appeared in a run that passed. One node had logged `FORMAT failed its checksum` although no fault had damaged its disk, and the four other replicas hid the loss.
The first guess was a fault of the harness, whose `cp -a` had no `sync`; but the manual asks for none. The checker now fails on any corruption that no fault explains.
