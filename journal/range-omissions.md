# Size filters and unshallow fetches from the segments

**Decision.** A `blob:limit` clone, and the unshallow fetch of a depth-1 clone, copy the ranges of the segments like a full clone, and skip single
entries. No file or format is new. [docs/fetch.md](../docs/fetch.md#full-and-partial-clones) has the rules.

## Problem and limit

Both compared the trees of every commit, and kept a list of all objects. Their limit is one read, hash and write of each byte, which a full clone approximates.

## Options

Only the chosen ones were built.

| question | chosen | rejected, by reasoning |
| --- | --- | --- |
| Which blobs are too large? | The sizes in the pack indexes, which the copy already reads | A stored bitmap per limit needs erasure and damage rules. |
| A small blob whose base is too large | A whole entry | A new delta needs the blob's path. |
| The objects of the shallow commit | List its tree, skip those entries, and use them as thin bases | Sending them again would have made this pack 1.75 times the size of Git's. |

## Measurements

`bench --large --commits 30000 --files 20000`: 264,439 objects. Each figure is the CPU-seconds of one request to one of three nodes, over HTTP, on a busy
32-core VM. The versions did not alternate, and the new one had no link-time optimization. Stock Git ran `upload-pack` after `repack -adb`, with a commit graph.

| request | 6e78c259 | new | stock Git | size against Git's, before and after |
| --- | --- | --- | --- | --- |
| Full clone | 0.24, 0.24, 0.22 | 0.26, 0.23, 0.24 | 0.37, 0.35, 0.34 | 1.00, 1.00 |
| `blob:limit=1m` | 3.55, 3.87, 4.2 | 0.23, 0.22, 0.20 | 0.46, 0.40, 0.46 | 0.99, 1.00 |
| `blob:limit=2k` | With cached diffs: 1.10, 1.04, 1.11 | 0.23, 0.24, 0.25 | 0.66, 0.63, 0.63 | 0.98, 1.01 |
| Unshallow | 2.98, 2.66, 3.39; with cached diffs: 0.78, 0.97, 0.79 | 0.59, 0.68, 0.70 | 3.6, 3.42, 3.75 | 1.71, 1.09 |
| 10,000 commits behind, unchanged code | 1.65, 2.03, 1.77; with cached diffs: 0.21, 0.25, 0.23 | 2.18, 2.23, 2.07 | 0.25, 0.22, 0.23 | 0.96, 0.96 |

The first comparison ran the rows in this order without a restart, so the old `blob:limit` clone filled the caches for the later rows. The last two were repeated after restarts.

## Review

A second model compared real `git` clients with stock Git's `upload-pack` on a cluster, with two random histories of about 1,000 commits, merges, tags and
8,000 to 10,000 objects. It did so after packing, after `main` had moved, with a scoped token, after a forced push, a collection and an erasure, and with protocol versions 0 and 2.
All 92 results passed `fsck`. They had Git's objects, except that a `blob:limit` client of stock Git has 21 to 30 more after `--unshallow`, which takes the unchanged per-object path here.

| size against Git's after `repack -adf` | 559d3663, one history | 38db7e1c |
| --- | --- | --- |
| `blob:limit` of 1 KiB to 1 MiB | 0.78 to 0.91 | 0.84 to 0.94 |
| Blobless unshallow | 0.75 to 0.76 | 0.80 to 0.83 |
| Unshallow of all branches | 2.1 to 2.2 | 1.05 to 1.25 |
| Unshallow of one branch | 1.97 to 2.06 | 1.42 to 1.82 |

The review changed two things. A commit outside the segments may now have deltas against the shallow tree, and the whole entries of a `blob:limit` clone stay out of the object cache.

## Open

- **Unshallow misses the size target of 1.2** against a Git that has recomputed its deltas. The 1.09 above is against one that reused them. The probable cause is that a segment
  has a file's oldest version whole, where Git has the newest, which the client has. A new delta per such file would cost about as much as the build of a snapshot.
- Unshallow costs 0.18 times Git's CPU time, and the target is 0.1. The difference from a full clone is probably the listing of the tree, which a snapshot's index could replace. It was not profiled.
- Clones deeper than 1, clients with further haves, long fetches, lazy blobs and other branches are still served per object.
- Nothing was measured with a million commits.
