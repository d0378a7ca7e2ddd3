# Pack generation

## Problem

Clones of a moving tip never repeat exactly, so a cache of whole responses rarely hits, and a walk that looks up
every object costs 10 µs or more per object.

## Options

- A base pack plus an increment, or reachability bitmaps. Not built: a base pack would keep serving the objects of
  deleted and force-pushed branches, and bitmaps need repacking to keep up with 400 pushes/s.
- Cached pack fragments per subtree. Not built: a blob in two directories would be sent twice, which
  `git index-pack --strict` rejects.
- Chosen: three caches of immutable data. Each commit's diff against its parents, each object's compressed entry, and
  whole packs for identical requests. Full, shallow, filtered and incremental packs all use the same code, and contain
  only reachable objects.

## Measurement

`cargo run --release -p refquorum-git --example measure -- monorepo DIRECTORY`: 20,000 files, 20,000 branches, about
400,000 objects, a 512 MB cache, an in-memory store with a simulated 10 µs per lookup. `main` moves between requests.
Stock Git 2.47 served the same objects with `upload-pack --stateless-rpc` after `repack -adb` and a commit-graph; its
time is CPU time, including process starts. Load average was 12 to 30, so the times are provisional. Ranges cover
three runs of ours and two of Git's.

| request | first request | later requests | stock Git | size relative to Git |
| --- | --- | --- | --- | --- |
| one commit | 0.3 to 0.6 ms | 0.2 to 0.6 ms; identical 26 to 93 µs | 15 ms | 1.10 |
| depth 1 | 350 to 550 ms | 31 to 59 ms | 690 to 760 ms | 1.00 |
| full | 9.4 to 12 s | 0.8 to 1.2 s | 3.1 to 3.3 s | 0.99 |

On curl (288,000 objects), one run: a full clone took 8.3 s first and 1.4 s later, against 4.5 s of CPU for
`git pack-objects`; depth 1 took 374 ms and 12 ms against 1.4 s, at 1.05 times Git's size.

## What remains

Base packs were added later, in a form that sends no garbage; see [clone-base-packs.md](clone-base-packs.md). Before them:

- A first full clone is 2 to 4 times slower than Git, and so is every clone of a repository that does not fit the
  entry cache (45% of the capacity, about 280 bytes per object plus its compressed size).
- Caching the entries that tree diffs read saves their second lookup. It took the first full clone from 11.7 s to
  9.4 s in single runs; lowering the delta depth limit from 6 to 4 then gave 12.0 s. Noise is of the same order.

## Memory of validation

Peak resident size of `measure import`: 7 MB for one 1 GB blob, 186 MB for 1 GB in 1,000,000 blobs, 137 MB for curl.
The manifest dominates, so memory follows the object count.
