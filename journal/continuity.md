# Proving continuity after a start

A node votes at once only if a volatile witness proves that its disk has lost no vote. After any other start it takes a new storage id and
merges, from three voters or else from all members. Group 0 restarts by one round of Paxos among all its members. This replaces the
start rule of [rollback-detection.md](rollback-detection.md), the source rule of [group-recovery.md](group-recovery.md), and the cursor of
[seat-copy.md](seat-copy.md).

## Problem

Version 0.1.0 trusted a disk unless a mark refuted it. An image that included the mark file, started beside the two nodes that had missed
a commit, completed a majority: a stale read, a second write from the old value, and two values of `main` for ever. Four other faults had the
same cause, a local state that was trusted without proof: a second backup of a recovery's source, `init` on three reinstalled machines, an old disk
in a cluster with the same names, and the removal of a node whose successor had no copy.

## Options

The rejected options were reasoned through, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to store "unverified" per group | A new storage id, while each group's data keeps the id under which it was completed. The new epochs and the reset of all cursors then follow from the existing registration. | A flag per group: it needs its own epoch request and its own invalidation of two kinds of cursors. |
| How group 0 gets an epoch | A new map, decided by Paxos with its version as the ballot and all members as the quorum. | An epoch beside the map: an undecided write of the map can move a seat of group 0, and nodes then disagree on the seats of that epoch. The newest adopted map: a node outside group 0 may have adopted one that the members hold only as votes. |
| What makes the witness volatile | `/dev/shm` by default, and the boot id inside the file. | Refusing any file system but tmpfs: local clusters and simulations could not place it. |
| How a recovery names its sources | By storage id. A source relabels its data with the generation when it adopts the map, so it may reboot afterwards. | By node, as before: any backup of that node passes. |
| Who founds a cluster | The first founder, after all have promised its random id. | A majority: three reinstalled machines would do. |
| How a merge finds the changes | A hash per 4,096 repositories over their registers and votes, from one index scan. | The change feed: it lists no votes, and safety would depend on its cursors. A stored sum per group: no scan, but a write per vote on the push path, and a pass over all old data. |

The witness takes the place of the mark file on the path of a vote, so that path has the same one `pwrite` per log sync.

## Cost

CPU seconds of a node from its start until it is ready. Five nodes, 256 groups, 100,000 repositories with their names, unoptimized build,
single runs on a busy 32-core machine.

| Start | Three lookups per repository | One scan | Repositories copied |
| --- | --- | --- | --- |
| Process restart | 0.85 | 0.89 | 0 |
| Reboot of one machine | 9.1 | 2.2 | 1, which holds the map |
| Reboot of all, range over five nodes and two runs | 40 to 48 | 6.3 to 7.6 | 0 |

Messages and copies follow what changed. The scan still follows the number of repositories, and after a reboot of all machines each node runs
it five times: for itself and for each peer. Caching the hashes of a node that does not vote would remove four of these.

At first every request started its own scan. With 150,000 repositories, a node then had 125 to 186 threads and a peak of 740 to 1,010 MiB. With at most
`worker_threads` scans at once (two), it had 35 to 40 threads and 370 to 400 MiB. In these two single runs all nodes were ready after 10.9 and 12.3 s, and
had used 8 to 9 and 11 to 12 CPU seconds each.

## Wrong guesses

- **Equal data gives equal pages.** A read of an empty repository stores a cursor on one node only. The first merge copied 4,203 repositories
  where two had changed. Pages now omit repositories without registers and votes.
- **A repository that a merge cannot import is absent.** One lost connection during a merge from all members made a node skip a repository,
  and its intact old replica stopped counting. The others then skipped it too, for good. The simulation and `refquorum check` both hit this.
  A skipped repository now keeps the status of its old replica.
- **A member always returns a page.** The history copy looped for ever on a member with an empty disk. The simulation found it.
- **Only group 0 needs to offer the map.** After the loss of all its disks, another node has the only copy.
- **A map that bypasses its register ends the old lineage.** A proposer that has missed the bypass can still swap the unchanged register.
  The voter now reports such a write as unknown, so that nobody adopts it. This was found by reading.
- **A random increment of 1,000 to 16,000 puts a recovered map above all others.** A newer backup can be further ahead than that, and restarts
  now consume 1,000 versions each.
- **The time in microseconds does.** Only with a correct clock: with one at 0, a backup that was 250 restarts ahead replaced the recovered map. The map now
  lists its recoveries of group 0, and each has its own range of 2^40 versions. The range alone would not do: two recoveries of one backup share a range, and no
  stored state orders them. Their nodes refuse each other, and an operator selects a side. This also applies to two concurrent recoveries, of which one used to win.
- **Losing all founders exceeds the fault model.** In a grown cluster they may hold two seats of each group, or none. Their state after `init` equals that of a
  first deployment, so they cannot know. A delay before the founding would only help while a survivor is reachable, and was not built. The survivor kept its
  data, but the conflict was silent: the new cluster does not list it, so no heartbeat is exchanged, and its offers were ignored. A refused offer now raises an alert on both sides.
