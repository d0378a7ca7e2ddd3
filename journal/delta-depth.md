# Delta depth of small pushes

## Problem

Pushes are stored thin, so each tree and blob is a delta against the previous push's version. Validating the next
push reads about seven such bases. With 20,000 branches and five nodes they are rarely cached, and every link of a
chain costs an index lookup. Where a chain would exceed a limit, validation appends a whole copy instead, which
costs compression and bytes on five replicas.

## Measurement

`cargo run --release -p refquorum-git --example measure -- push 1 2 3 4 6 8 16`: 6,000 pushes of about 9 objects,
an in-memory store with a simulated 10 µs per lookup and 1 µs per read. Mean time of `index_pack`, one run on a
32-core machine at load average 31, so the times are provisional. "Five nodes" sends each of 50 branches' pushes to
a random one of five caches.

| limit | empty cache | five nodes | all cached | stored bytes per push |
| --- | --- | --- | --- | --- |
| 1 | 425 µs | 412 µs | 185 µs | 5,218 |
| 2 | 432 µs | 415 µs | 157 µs | 3,732 |
| 3 | 519 µs | 476 µs | 163 µs | 2,986 |
| 4 | 542 µs | 472 µs | 138 µs | 2,541 |
| 6 | 588 µs | 517 µs | 112 µs | 2,022 |
| 8 | 730 µs | 564 µs | 112 µs | 1,731 |
| 16 | 1 ms | 724 µs | 110 µs | 1,273 |

## Decision

The limit is 4 for packs of up to 256 objects: within 15% of the best time on five nodes, at half the bytes of 1.
Larger packs keep the client's chains up to 50. The limit should rise if lookups become cheaper.

## Wrong guesses

- The first guess was 6, from a model that underestimated lookups. The goal of 100 µs is approached only with cached
  bases; otherwise lookups dominate at every limit.
- Whole copies of blobs first used zlib level 6. Its match finder was the largest item of a profile (13%, including
  the workload's own compression), so they now use level 1. Two noisy runs did not isolate the gain.

## Profile on the standard load

`bench --post-only --read-rate 0 --push-rate 4000`, with `perf record --call-graph dwarf` on two nodes for 4 s. One run each on a
32-core machine at load average 60 to 80, so only the shares are reliable.

| state | `index_pack` per push | share of the node's CPU | inflating and hashing the pack | lookups of bases | reading them |
| --- | --- | --- | --- | --- | --- |
| Before | 387 µs | 14.7% | About 100 µs | 95 µs | 57 µs |
| No caching of a chain's intermediate objects; no compression of whole trees up to 1 KiB | 312 µs | 12.6% | About 90 µs | 97 µs | 45 µs |

The two changes were not measured separately. The limit of 60 to 80 µs assumes bases in memory, and the inflation and the hashes
are near it. The rest is the chains: the previous push went through another node four times in five, so each of about six bases
costs up to five lookups and reads. Two remedies were estimated from this profile and not built:

- Every replica caches the entries of new trees. That saves about 35 µs on one node and costs about 10 µs on the five.
- A depth limit of 1 for small trees saves about 45 µs, and adds 7% to the bytes that five replicas write.

## Prerequisites

A tree delta is compared with its base, and only the entries that differ are checked. The entries that a delta
replaces are implied by its base, and the root base by the parent commit. A typical push thus has one prerequisite,
and a cached base needs no lookup. A whole tree is compared with the parent commit's tree at the same path.
