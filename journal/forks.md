# Forks by hard links

A fork links the segments of its source that its commit reaches, copies the rest, and appears with one transaction. [The manual](../docs/forks.md) has the protocol.

## Problem

A copy of a 16 MB template was a push of 16 MB to five replicas, so 20,000 copies took 1.6 TB. The targets are 500 forks/s of that template, and for the
large repository a p99 of 250 ms and under 1 MB per replica beyond its unpacked tail.

## Roofline

A fork needs no object bytes: on each replica, two links per segment, one sync of the directory and one manifest record, and three transactions. Its
latency is that of about seven sequential round trips to a majority: the token, the revision, the name, the register of the sources, the objects, and two for the commit.
That is some 10 ms on a near node, and 175 ms on the far one.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Sharing | Hard links with their own file numbers. The kernel counts the references, and no collection, removal or recovery changed. | Alternates: they break closure, pins and erasure. Reference counts in the index: every deletion and the replay would need them. |
| Atomicity | The entry is invalid until one transaction writes the root and the branch. | `transfer_state`: an interrupted fork stays visible and incomplete. The branch first and the root second: an interruption leaves a ref that nothing collects, and an event without a name. |
| A source below the minimum pack size | The first fork packs it. | Only existing segments: the 16 MB template has none, so each fork would copy all of it. |
| Finding forks | A register in each fork, and a scan of the group per erasure | A list in the source: all forks would contend for it, and a purge of an intermediate fork would lose its descendants. |
| Copies between nodes | A cache from a pack's seed and trailer to the last repository that got it | Linking from the local source again: its segments may have been merged beyond the fork's commit, or purged. |

## Measurements

`scripts/measure_forks.py`, with five nodes of `dev up` and its site delays. These runs used the test profile on a shared 32-core machine with other load, so
they are upper bounds of the time, and not a comparison.

| Source | Offered | Achieved | p50 | p99 | Load average |
| --- | --- | --- | --- | --- | --- |
| 16 MB template | 150/s | 147/s | 17 ms | 217 ms | not recorded |
| The same, an earlier run | 150/s | 147/s | 103 ms | 353 ms | about 45 |
| The same, three runs | 500/s | 295, 397 and 348/s | 1.1 to 2.3 s | 1.8 to 4.1 s | about 100 |
| `bench --large --commits 1000`, 250 MiB | 20/s | 20/s | 22 ms | 240 ms | not recorded |

No request failed. The target of 500/s has not been shown. At that offered rate a fork took 14 to 17 ms of CPU time on all nodes together, so it needs about 8 cores.
The first fork of the template, which packs it, took 118 to 263 ms. After 9,000 forks of three templates, a replica had 49 MB of data files, which is each
template once, and 1.7 KB of index per fork. A fork of the large repository added 42 KB per replica.

The profile is flat: half of the CPU time is in the frame threads and 43% in the kernel. The p99 is that of the far node, which gets a fifth of the requests.
Passing its requests to a near replica would save about five far round trips, and was not built.

## Wrong guesses

- Linking existing segments looked sufficient. The template of the target is below both minimum pack sizes.
- A fork's own packing would have merged its linked segments, and so copied them for each fork. Hence `is_linked`.
- The seat copy is not the only way to multiply the files. A replica that was down during the forks copies each in its catch-up.
- The scrub would have hashed a shared file once per link.
- An interrupted fork looked harmless, but its links keep the bytes of a secret after the source's erasure. That added the first transaction.

## Not done

- Spreading the forks of one source over further groups.
- The sizes of nodes and groups count each link.

## Review

Eight nodes, 125 forks of a 2 MiB source, created during kills and partitions. No fork was lost, and none served an object that its commit does not reach.

| Finding | Result |
| --- | --- |
| After `cluster recover`, one node had 46 copies of the segment. Its nearest source had an empty disk, and so offered no segment. | The copy of a fork asks each source until one has segments. With 32 forks of 1 MiB, a recovered node stores 2 MiB instead of 33. |
| The size of a group counted a segment once per fork, so a repair could find no node with space. | It counts each segment key once. |
| The search for forks needed a majority of every group. | It needs those of the erased repositories. |
| A replica that missed the staging but received the transaction stored an unshared copy, at most 11 of 125 on one node. | Fixed as [B535](bugs/b535-forks-are-copied-whole.md). |
