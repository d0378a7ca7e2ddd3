# Base packs for clones

Base packs now serve depth-1 clones, and history packs serve full ones; see [clone-prefixes.md](clone-prefixes.md).

## Problem

A full clone of curl (288,000 objects, 116 MB) does not fit the entry cache, so every clone cost an index lookup and a read
per object: 0.31 clones per core-second, against 1.4 to 2.0 for stock Git with a bitmap.

## Limit

One read, one SHA-1 and one socket write of each byte: roughly 0.15 s for curl, or 7 clones per core-second.

## Options

- Faster generation. Its profile is flat: no function has more than 5%, and index lookups, caches, inflation and tree diffs
  share about 15 µs per object. Halving that would not reach Git.
- Whole responses on disk. They stop matching at each push.
- A base pack of all refs. Some branch is force-pushed every few milliseconds, and the pack would then hold garbage.
- Chosen: the closure of one commit, used only by requests that reach that commit. Its sorted oids make the increment
  exact: a revert does not send an object twice, and any object of the pack can be a delta base. The oids stay in the
  file, at the cost of one read per object of the increment.

## Measurement

`refquorum bench fetch --dir D --import PATH --duration 3s`, and the same with `--stock-git`. Fetches per server
core-second, one run each at load average 50 to 140. Git's repack is not counted.

| request | curl before | curl | Git | redis | Git |
| --- | --- | --- | --- | --- | --- |
| Full clone, including four nodes' first | 0.31 | 0.57 | 1.38 | 1.39 | 1.29 |
| Full clone, later | not separated | 3.58 | 1.42 | 3.90 | 1.43 |
| Depth 1, unchanged code | 93 | 119 | 0.89 | 170 | 1.16 |
| One commit, unchanged code | 1,376 | 5,802 | 71 | 2,582 | 79 |

The full packs had 0.92 and 0.95 times Git's size, and those of depth 1 had 1.05 and 1.01. The one-commit row shows
how much the machine's load moves these figures.

A node's first clone and a clone of all branches still cost more than Git. See [inventory-clones.md](inventory-clones.md).
