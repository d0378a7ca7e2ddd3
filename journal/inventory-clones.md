# Full clones from a scan

## Problem

A node's first full clone of curl (288,000 objects) cost 4.4 to 5.1 s of CPU, and a clone of 20,000 branches just after 30,000
pushes (286,000 objects) 9.5 to 10.2 s. Base packs help neither. In the profile of curl, index lookups had 29%, the shared caches
20%, inflation 12% and reads 12%. In that of the branches, 42% went into new deltas, most of them attempts on whole blobs.

## Limit

Copying and hashing the pack takes 0.2 s. Without stored reachability data, each of curl's 160,000 commits and trees must also
be inflated once, and each index entry read once: about 0.4 s more.

## Options

- Build the base pack after an import, on all five replicas. It would make the first clone cheap by moving the cost out of the
  measurement, and spend it on repositories that nobody clones. Not built.
- Record at validation that a pack is exactly the closure of its tip. It serves only a repository that was imported in one push.
- Bitmaps. They need a stable order of objects, which 400 pushes/s and per-replica collection do not give.
- Chosen: one range scan of the index into a private table, marking by delta family, and a copy in storage order. It needs no
  stored state, and works the same just after pushes and after compaction.

A delta family is resolved depth first, as `git index-pack` does, so nothing is inflated twice and no cache is involved. A tree
records only the links that its base lacks. Following a link from each delta to its base would have been simpler, but would send
the content of force-pushed branches; a tree with an unmarked base is read again instead.

The scan costs time for every stored object, so a clone of one small branch of a large store must not use it. The size of a
closure is unknown in advance. A request therefore starts per object, and switches after 1/64 of the store, which wastes about 5%.

## Measurement

CPU seconds of the serving node, from `/proc`, on a 32-core machine at load average 30 to 80. Each range covers three nodes.

| clone | before | after | pack before | pack after | stock Git |
| --- | --- | --- | --- | --- | --- |
| curl, first | 4.4 to 5.1 | 1.3 to 1.6 | 116 MB | 126 MB | 126 MB |
| All branches, first | 9.5 to 10.2 | 2.3 to 2.5 | 188 MB | 214 MB | 185 MB, with `--no-reuse-delta` in 62 s; 214 MB from the cloned pack in 5.5 s |
| All branches, second | 7.0 | 1.8 | | | |

A node's peak resident memory after the first clone of curl fell from 537 to 548 MB to 269 to 303 MB.

The packs are larger because a whole entry gets a new delta only if its size is within a quarter of its previous version's, and
that version is not deep in a chain of Git's own search. Without any new delta, every fifth version of a file would be whole.

## Second pass

A profile of curl had a quarter of the generating thread's time in lookups and oid comparisons, and a tenth in finding the
entries of trees. On the generated repository, copying recent index keys into the skip list for the scan had about a sixth,
and clearing new pages for the growing buffer of a shared pack up to 39%. The changes, which were not timed one by one:

- The scan reads a memtable's object buffer directly, in no order.
- A tree takes the entry boundaries of its identical ranges from its delta base.
- The table is open-addressed, and the oids of a base pack are sorted by cached prefixes.
- New deltas use the fastest zlib level, a shared pack is collected in chunks, and side-band framing copies no large write.

With `bench fetch --duration 2s --branches 2000 --pushes 300 --rounds 5` on an idle 32-core VM, first clones after the compaction
ran at 11.6 to 14.7 per core-second in six runs, against 11.1 to 14.3 in three of Git's, whose one clone is timed in ticks of 10 ms.
The five nodes' idle CPU time, about 0.15 cores, is counted.

On curl no gain was shown. Three alternating runs on a loaded machine gave 0.48 to 0.55 before, 0.47 to 0.50 after, and 0.72 to 0.76
for Git; only the earlier build had link-time optimization. Lookups, inflation and the checksum still have about a tenth or
more each. Reaching Git there probably needs stored reachability data.

## What remained after the first pass

With `bench fetch --import`, three alternating runs at load average 185, the first clones of curl ran at 0.42 to 0.47 per
core-second, against 0.93 to 1.16 for Git after its repack, which is not counted. Of our time, marking has 44%, the scan 25%, and
writing the base pack and copying it 25%. No single function has more than 10%.
