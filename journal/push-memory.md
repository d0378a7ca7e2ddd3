# Memory of large and hostile pushes

The target is that a 1 GB push and its clone add at most 256 MB of resident memory to any node. The figures are
`VmHWM` minus the idle `VmRSS`, from single runs of a development build with five nodes on a loaded 32-core
machine. Two blobs of 510 MB added at most 40 MB from the start, so the work was about the object count.

## 250,000 random blobs of 4 KiB

| State | Coordinator | Other replicas | Clone server |
| --- | --- | --- | --- |
| Start: four generated packs, each validated again | 566 MB | 207 to 319 MB | 338 MB |
| The pushed file is forwarded and validated again | 331 MB | 314 to 329 MB | 342 MB |
| Four generated peer packs, a bounded overlay, and no caching of large packs | 435 MB | 157 to 176 MB | 243 MB |
| The same, with one shared manifest instead of four generated packs | 223 MB | 167 to 186 MB | 232 MB |

The three changes of the third row were not measured separately.

- The first guess was the allocator. With 100-byte blobs, disabling transparent huge pages still gave 287 to
  321 MB, and purging at once gave 273 to 283 MB, so the memory was live.
- The overlay kept indexed entries for 8 MiB of log. An entry of a file pack has a few dozen bytes in the log and
  about 200 in a hash table, so it held nearly all of the import. It is now also bounded by count.
- Forwarding the pushed file was dropped when replicas stopped validating packs from peers. Its successor,
  `cluster/src/pushed_pack.rs`, writes the validated entries in the peer pack format.

## 1,000,000 blobs

With blobs of 1 KiB, that state missed the target: 408 MB on the coordinator, 283 to 311 MB on the replicas and 452 MB on
the clone server. The rows below are single runs of a release build with blobs of 100 bytes.

| State | Coordinator, push | Replicas, push | Clone server |
| --- | --- | --- | --- |
| Clone from a scan; the shared manifest in a file; entry lists reserved once | 296 MB | 269 to 308 MB | Below the peak of its push |
| The same, and a bulk insertion moves its entries to a file first; 16 bytes less per object in a clone | 204 MB | 179 to 201 MB | 214 to 235 MB |

A manifest has 120 bytes per entry, and the memtables add about 100 MB while it is inserted. Neither became smaller: they
no longer exist at the same time. With blobs of 1 KiB, the test measured 215 MB, 178 to 188 MB and 235 MB.

The margin was too small: the test later failed once in four runs. A heap profile of the coordinator showed much less than
its resident memory. mimalloc returns a freed range under 32 MiB only after 4 s, and only when the process allocates again. Single runs of a
release build on a loaded machine, with blobs of 1 KiB, in MB:

| mimalloc option | Coordinator | Replicas, push | Clone server |
| --- | --- | --- | --- |
| Defaults, with the heap profiler on | 225 | 187 to 213 | 230 |
| A purge delay of 100 ms | 215 | 171 to 186 | 237 |
| Purges that split huge pages | 216 | 183 to 208 | 213 |
| Immediate purges from 2 MiB | 179 | 169 to 173 | 207 |
| Immediate purges from 4 MiB (chosen; two runs) | 188, 184 | 167 to 173 | 220, 204 |

Three runs of the test then measured 181 to 188 MB on the coordinator, 167 to 169 MB on the replicas and 208 to 230 MB on the clone server, whose
clone starts while the push's memtables are still resident.

## Concurrency

Validation had no bound on concurrency. One semaphore weighted by object count would put a 200 KiB push behind an
import, so there are two queues (`cluster/src/validation.rs`).

## Bombs

- Trees that each link to the two below them have paths of every length. The depth-first tree diff listed a tree
  again at each smaller depth. Four pushes of 2,000 small trees, each within `max_tree_depth`, aborted the
  coordinator under a cap of 2 GiB. Breadth first, they add at most 56 MB.
- Open links, implied objects and tree links grew with the inflated size of trees, which deltas multiply by up to
  4,096. The first now has a limit. The other two only save lookups or serve the depth check, so they stop growing.
- A depth limit across pushes would need a stored depth per tree. No traversal depends on depth, so there is none.
