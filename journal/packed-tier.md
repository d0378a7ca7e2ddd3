# A packed tier with generational collection

**Decision.** Each replica moves the objects of a large repository into thin Git packs: a chain of segments for the default branch, and
branch packs for the rest. They have their own hash index instead of Git's `.idx`. A collection stops at the segments whose tips a root
reaches. [docs/packs.md](../docs/packs.md) describes the result.

## Problem

With one index entry per object, a 15 TB node needed an index of 750 GB. A collection of 8.9 million objects took 749 CPU-seconds and
failed above 2^32. History that arrived as small pushes took 4.7 times the space of `git repack -adf`, because every fifth version of a
path is stored whole and nothing was deltified again.

## Measurements

Single runs of release builds on a shared 32-core machine with a load average near 100. CPU times are inflated, and no latency was measured.

| Repository | Stock Git: pack, `.idx`, `.rev` | Packs and their indexes | Ratio | Packing CPU time |
| --- | --- | --- | --- | --- |
| Git's first 18,110 commits as 8,000 thin pushes (87 MB in the young tier) | 21.8 MB | 25.2 MB | 1.15 | 5.0 s |
| The same with tree chains of 50 instead of 16 | 21.8 MB | 24.5 MB | 1.12 | 4.2 s |
| The same as one import, with tree chains of 50 | 21.8 MB | 24.9 MB | 1.14 | 2.8 s |
| Git's 83,404 commits as one import | 142.9 MB | 162.3 MB | 1.14 | 38 s |
| `bench --large --commits 150000 --files 100000`: 1.24 million objects, with the wide directory | 290 MB | 305 MB | 1.05 | Not measured |

The first four rows come from the `replay` example and `git pack-objects --no-reuse-delta`; the last from a cluster and `git repack -adf`.
An erased node of that cluster copied 248 MB of pack files in about a second, on tmpfs and with `copy_rate = "4GiB"`. The 215 MB that its
source had not packed yet took ten seconds.

The `age` example pushes commits of ten objects, half of them to branches that expire. It packs and collects after every 48,000 pushes:

| Objects | Packing per push | Collection per push | Lookup of an absent oid | Node's index | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 2.6 million | 229 µs | 245 µs | 10 µs | 33 MB | 781 MiB |
| 5.5 million | 245 µs | 246 µs | 20 µs | 21 MB | 848 MiB |
| 9.4 million | 236 µs | 243 µs | 20 µs | 44 MB | 879 MiB |
| 12.2 million | 234 µs | 232 µs | 12 µs | 18 MB | 879 MiB |

The run was stopped there for lack of time, not of space. Its entries are below 512 bytes, so packing did not look for duplicates.

## Options

| Question | Chosen | Rejected, by reasoning unless a figure is given |
| --- | --- | --- |
| Self-contained or thin packs | Thin: a merge copies streams, and a path is whole only once | Self-contained packs repeat each touched file in every pack |
| Index | Own hash table: one read gives the kind, sizes, base oid and CRC | Git cannot use an `.idx` of a thin pack. With a sidecar, a lookup needs about five reads. `git index-pack --fix-thin` recreates it for salvage. |
| Key order | A seeded hash of the oid | Clients can choose oid prefixes, and would overfill blocks |
| Many packs | Locators without a maximum size | Bloom filters need memory per object, and still one probe per pack |
| Reachability of history | The segment's tip implies its content | Bitmaps need a global order of objects, which merges change |
| Delta direction | Forward, as pushed, so most streams are reused | Git's reverse deltas keep the newest version whole, but every merge would encode again |
| A full chain | Branch from the member with the least skipped bytes per squared remaining depth | A whole entry after 16 versions of the wide directory costs kilobytes per push |
| A forced update | Demote segments by a change of the manifest | Rewriting them would be a second collector |
| Garbage in an old branch pack | Trace all branch packs, after 20 to 40% of growth | Summaries of outgoing links would skip younger packs, but the cost per push is already constant |

## Wrong guesses

- "A duplicate never replaces an entry, so deltas have no cycle." Small pushes do not look into packs. After a revert, young A is a delta
  on B, and young B, a duplicate of packed B, is a delta on A. Bases are therefore looked up in the packs first (`find_base`).
- A scan of the young tier is not closed under links: it can see a new tree and miss its blob. Packing excludes what is inserted meanwhile.
- The first collector rewrote a pack again after any pin of garbage. Its stress test did not end within five minutes. Pins of older packs
  now do not matter, and revived objects go into a small further pack. The test was bounded in the same change, so the gain is not isolated.
- Without any lookup in packs, an upload of stored objects stayed on disk for the whole retention. Pushes that arrive as files are now
  compared at insertion, and other entries from 512 bytes at packing.
- A paced collection spent over half of its CPU time on checking the pins of concurrent requests, which grow with its duration. That work
  is now unpaced. In `bench cleanup` with packs of at most 16,384 objects, the slowest requested collection fell from 82 to 42 s. The second
  run also had a development build, a longer scrub interval and no wait of the compaction for packing, so the gain is not isolated.

Seven rules were disabled in turn to test the tests. Six are detected, the exclusion of new objects in three of four runs. No test detects
the removal of the last check of the pins under the manifest's lock, whose window is microseconds.

## Not done

- The effect of packing on the latency of pushes is not measured.
- The roots of a collection are still a list in memory, with 33 bytes per entry of the ref history.
- The newest version of a tree can be 16 deltas deep, so a cold push makes more reads than in the young tier.
- One task packs all repositories of a node on one core. Its pacing counts elapsed time, so it falls behind on an overloaded machine. The
  background compaction of data files waits while it works through an import.
- Segments have no commit graph. A damaged pack index rebuilds the node, although the pack could recreate it.
- A long read of one object fails if compaction moves its entry and packing then encodes it again, or if an erasure closes its file.
- Blobs above 32 MiB, and large blobs outside the default branch, stay whole.
- A commit that merges millions of objects makes one oversized segment, with memory in proportion.
