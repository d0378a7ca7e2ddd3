# Base packs for shallow clones

**Decision.** A repository has at most one base pack: the whole entries of one tree of its default branch, with a link count for each. A shallow
clone of any commit is an exact copy of it, minus and plus the difference of the two trees. The same operation writes the next base pack, in the
background, and the file outlives a restart. [docs/fetch.md](../docs/fetch.md#base-packs) describes the result.

## Problem

The [previous base packs](clone-prefixes.md) were built by a client's request after each restart and replacement, in 29 CPU-seconds. They sent earlier
versions of files as dangling objects, so only a descendant of their commit could use them, and every older branch built its own.

## Measurements

The conditions are those of [commit-graph.md](commit-graph.md#measurements).

| Depth-1 clone | Node's CPU-seconds | Stock Git's | Bytes, against Git's |
| --- | --- | --- | --- |
| Large repository, first on each of three nodes | 0.43 to 0.51, in 0.66 to 0.73 s | 117, one run | 1.004 |
| The same after a restart, from an empty page cache | 1.11, in 1.4 s | | |
| Git's history, first after a restart | 0.028 to 0.033 | 3.0 to 3.3 | 1.06 |

The background build took about 90 CPU-seconds on the large repository at a load average above 100. A one-commit fetch with `include-tag` took 0.9 to 1.7 ms of
CPU time beside 99,000 tags and 1.0 to 1.4 ms without, in three alternating runs.

Of 300 simultaneous clones through one node, 190 were refused at first: a flow continues its started requests before it starts another, so the streams
starved the repository's new reads. Streams now have a flow of their own, and a clone does not queue for a thread. All 300 were then admitted, but at a load average
of 180 the run was stopped after 110 s, before their 88 GB were sent. The node had 1.27 GB of anonymous memory: about 3 MB per clone, of which 1 MB is charged.

## Options

| Question | Chosen | Rejected, by reasoning unless a figure is given |
| --- | --- | --- |
| Replaced entries | Skip their bytes. Link counts show which are gone, and most links of two versions of a tree cancel without a lookup. | Sending them needs an ancestor test, and several packs per repository. Marking the whole tree costs a lookup per file. |
| Deltas in the file | None, so that any entry can be skipped. Git's history: 14.7 MB against stock Git's 13.9. | A base of a delta would have to stay, or its deltas be sent again. |
| Renewal | A copy with the difference, at 1/64 of the objects | Appending keeps dead bytes, and slows every clone. |
| Location | A cache directory with its own capacity | A file of the manifest would be durable for free, but adds a tree's size to every packed repository, cloned or not. |
| When to build without a clone | 15 s after the last new segment, if it evicts nothing | After every segment: an import of 50 pushes would build it 50 times. |
| Tags | An index by target, updated from the differences of two ref snapshots | Visiting all tags, and hashing them into the key of the shared pack, as before |

## Not done

- The first build resolves every delta chain of the tree on one thread. A clone that arrives before its end waits for it.
- A branch far from the default branch pays for its difference at each new commit. Its clones have no base pack of their own.
- The difference is sent as whole objects.

# Earlier: base packs for full clones

History packs have since replaced these.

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
