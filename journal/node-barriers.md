# Barriers per node pair

A read of an unchanged repository no longer sends a request of its own, and loads no replica at a peer. With 20 nodes that saves about a sixth
of the peer messages. **The target of half the CPU time is missed in every run so far.** [docs/protocol.md](../docs/protocol.md#node-barriers) has the rules.

## Problem

A fleet read sent three barrier requests, each of which loaded the replica at its peer and made the reader log a cursor. A change log at the
peer covers the time since a cursor. The hard part is the time before it, because most reads of a rare repository are a node's first.

## Options for the time before the cursor

Only the last one was built.

| option | reason |
| --- | --- |
| One barrier of its own per repository and node | It leaves the tail of the traffic as it was. |
| The request lists digests, and the peer looks each up | No cursor at all, but an index read per cold read at every peer. |
| Sums of digests per bucket | A write in flight, or a hot repository, fails its whole bucket. The sums need a scan or a stored form. |
| The cursor of anti-entropy | It lists no votes, and skips groups during seat copies. A wrong stored cursor would outlive a restart. |
| A scan per peer, group and epoch, paced by the reads that lack it | Nothing is stored. A restart of either node costs a new scan, of 8 repositories per read. |

A report carries the peer's digest, so a push that reaches all replicas leaves no mark and needs no barrier to clear one. A barrier asks two peers
instead of three: the node remembers an overdue peer for all repositories, so a pause delays only the first reads, by 7 ms.

## Measurements

`bench fleet` with 20,000 repositories, 20 nodes on 10 cores, and one push per 20 reads. Figures are per client operation, from single windows of 10 s.
The machine had a load average of 100 to 200, and the generator sent late in the runs at 2,000 reads/s and above. 177bcd3 has LTO, and the others do not.

| reads/s | build | peer messages | of these, requests for one repository | packets | node CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 3,000 | 177bcd3 | 8.5 | | 7.8 | 1,687 |
| 3,000 | 8affc08 | 8.6 | | 6.3 | 1,999 |
| 3,000 | 8affc08 with this change, twice | 7.2, 6.8 | 0.26, 0.42 | 6.3, 3.5 | 1,911, 1,809 |
| 2,000 | 177bcd3, twice | 8.7, 8.6 | | 8.0, 8.1 | 2,455, 2,339 |
| 2,000 | 38ef9a8, twice; it also has cells, event loops and events | 7.0, 7.8 | 0.22, 0.29 | 5.6, 8.1 | 2,745, 2,746 |
| 1,000 | 177bcd3 | 8.4 | | 10.8 | 3,945 |
| 1,000 | 38ef9a8 | 6.9 | 0.13 | 7.3 | 4,765 |

The nodes used 4 to 6 cores at every rate, so these runs mostly measure wakeups on an overloaded host. At 150 reads/s per node, a pair of nodes also has
almost nothing to share: the saving is the third peer and the loads. Sharing needs more than one read per round trip and peer.

The hot repository keeps its own barriers. At 200 pushes/s and 5,000 reads/s, one run each without and with the change gave 4.44 and 4.49 cores, a near
push median of 15.9 and 14.3 ms, and a near read p99 of 34 and 35 ms.

The write cycles stay. They also cover proxied reads and votes, and no run has shown that a large cluster does without them.

## Tests

Each of 21 mutations breaks one safety condition. The whole simulation missed four of them in 20,000 schedules: a reply from before a restart, a
reordered reply, a late scan page, and a scan that spans a gap. The script `node-pairs` runs the barriers alone, and finds three of these only since it
also holds messages back for long.

## Known limits

- A scan page that is older than a reply can leave a mark that only the repository's next change removes. Its reads use their own barriers until then.
- A peer's restart, or 65,536 changed repositories during a partition, discards its baselines.
