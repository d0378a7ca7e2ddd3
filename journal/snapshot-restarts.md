# Clone snapshots across restarts

**Decision.** A snapshot is a named file in `spool/`, and each of its batches starts with a checksummed header that has its rows of the index. A restarted node
opens the files, and the first clone loads the index. [docs/fetch.md](../docs/fetch.md#snapshots) has the rules.

## Problem and limit

After each start, a node's first depth-1 clone of 300,000 files took 8 to 19 s with a million commits, against a target of 1 s. It looks up, inflates and
hashes every blob, and with a long history also resolves and compresses it: 30 CPU-seconds, which is above 1 s on the build's eight threads even after a
threefold gain. A clone from a complete snapshot costs 0.35 to 0.43 CPU-seconds. The limit after a restart is that, one read of the file, and 300,000 insertions into hash tables.

## Options

Only the chosen ones were built.

| question | chosen | rejected, by reasoning |
| --- | --- | --- |
| How is the build avoided? | Keep the file | A background build at the start costs the same CPU time, and the clones of its first seconds still wait. A blobless snapshot derived from the full one helps no clone of the main job. |
| When is the index written? | With each batch, so a crash loses one batch | At an orderly shutdown: nothing after a crash. In a second file: two files must agree. |
| How does a header name links? | By row index. Each checksum is seeded with the previous one, and the first with the file name, so a stale header after a power loss is invalid. | By oid: 21 bytes per link instead of 3, again for each version of a wide directory. |
| Syncs | None. Each clone already verifies each entry. | |
| When is the index loaded? | By the first clone, under the lock of a bulk update, so the others get keepalives | At the start: up to 128 files would delay the node. |
| Version 6 | No gate. Release 0.6.0 empties `spool/` at its start, so it cannot keep a snapshot that its erasure would miss. | A directory of its own needs version 7. |
| Erasure | By file name, with a sync of the directory, wherever data files are erased. That covers failed deletions and restored disks. A new storage deletes all snapshots. | By the list of open snapshots alone |

## Measurements

`bench --large --commits 1000 --warm-up 0s --duration 10s` over HTTPS, directly after a restart of all five nodes. Before the restart, 25 clones in 5 s
built the snapshots. Three alternating runs on a 32-core AMD EPYC VM, whose host withheld 22 to 78 CPU-seconds between the restart and the end, so all tails are high. Times are in ms.

| measure | 0f169da4 | 1a386227 |
| --- | --- | --- |
| Slowest of the 10 depth-1 clones after the restart | 3,900, 3,762, 5,921 | 799, 870, 733 |
| CPU-seconds of all nodes | 132, 127, 129 | 100, 90, 98 |
| Near push p99 | 44, 33, 285 | 38, 34, 22 |
| Missed near ref reads | 0, 0, 31 | 0, 0, 0 |
| Slowest clone of the first build | 6,193, 3,467, 4,484 | 3,875, 3,232, 3,710 |
| CPU-seconds of all nodes in that phase | 65, 71, 72 | 67, 69, 74 |

The push p99 follows the host's disturbance, so it shows no certain gain. The file has 245 MB for a pack of 231 MB.

One node's first clone, in single runs without link-time optimization, at a load average of about 90:

| state | s | CPU-seconds |
| --- | --- | --- |
| No snapshot | 3.15 | 13.9 |
| After a restart, two nodes | 1.08, 0.70 | 0.86, 0.63 |
| After SIGKILL | 0.57 | 0.56 |
| After a restart, with the file evicted from the page cache | 1.56 | 1.32 |
| The next clone | 0.27 to 0.44 | 0.35 to 0.43 |

## Wrong guesses

- The 7 s of the main job's blobless clones were attributed to the build of a snapshot. Those clones have the whole history and use none. With 1,000 commits, the first after a start takes 0.12 to 0.21 s in both versions.
- The MinHash was half of that build's profile, most of it in `array::map`. Its removal (e480bdaa) gains nothing measurable in a release build: see the last row of the first table.
- The size from which a compaction is due was first taken from the file at each load. That compacted every snapshot whose first build had been interrupted.
- The review found three assumptions that held only for unlinked files. The exit of a node with a full disk no longer freed the snapshots' space for the replay. The key in a file name came from `Hash`, which
  another compiler may change, so an erasure after an upgrade could have missed the file. All files had one checksum seed, so the bytes of a blobless snapshot were valid in a full one, whose clones then lacked every blob.

## Open

- A node still builds a snapshot on demand for its first clone ever, and after an erasure, damage or an idle hour.
- A restart forgets which trees were cloned, so the next compaction keeps only the last appended one and those cloned since.
- Nothing was measured with a million commits, and power losses were tested only as truncated, zeroed and altered files.
