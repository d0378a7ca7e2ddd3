# Snapshots for depth-1 clones

**Decision.** A node keeps an append-only file of pack entries per repository, with the links of its trees in memory. A clone appends what is
missing, marks what its tree reaches, and copies that. This replaces the base packs of [clone-base-packs.md](clone-base-packs.md).
[docs/fetch.md](../docs/fetch.md#snapshots) has the rules, and `crates/git/src/generate/snapshot` the code.

## Problem

Since B78, a base pack served exactly one tree. On the large repository `main` moves three times a second, so nearly every clone resolved
300,000 delta chains again: about 50 s per clone, and 117 to 142 refusals among 300 clones (B260).

## Limit

The pack has 292 MB. Each clone has other bytes, and the object count comes first, so no state of the checksum can be reused.

| step | rate on one core | seconds |
| --- | --- | --- |
| SHA-1 (`openssl speed`) | 1.66 GB/s | 0.176 |
| AES-256-GCM (`openssl speed`) | 3.48 GB/s | 0.084 |
| A read from the page cache (`dd`) | 6.6 GB/s | 0.044 |
| A copy to the socket, assumed equal | | 0.044 |
| Total; the same for a blobless clone | | 0.35; 0.015 |

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| question | chosen | rejected |
| --- | --- | --- |
| Which entries does a clone get? | A traversal of 32-bit links, which is 1 to 2% of a clone's profile. There is no current tip, so an older tip or another branch is no special case. | Link counts, as planned and as in 8122040. They describe one tree, and every other needs a difference that must be computed and cached. |
| A move of `main` | Append the new objects, once per node. Compact after growth by half. | An immutable file and a difference (8122040): each clone needs up to 1/64 of the objects from the store or its cache. |
| The index | In memory, within a capacity: about 28 MB for this tree, by computation. It has an entry per object of the cloned trees, not of the history. | In the file: a read per lookup, and more data that can be damaged. |
| Blobless clones | A second snapshot with only trees | A range of one file: the first blobless clone would load every blob. |
| Deltas | Keep a stored delta whose base is in the tree, and write its header per clone | Whole entries only: a tree of similar files would be much larger than from a base pack. |
| Damage | A checksum per entry, so the same clone continues from the store | A checksum per block ends the clone in the middle of an entry. |
| Restarts | An unlinked file. No format or message changes, so no cluster version is needed. | A durable file needs erasure and recovery rules. It would remove the slow first clone. |
| Erasure | Truncate every open file of the repository, replaced ones too | Dropping the reference: a slow clone of a clean tip would keep a file with the secret open. |
| A burst | 8 starts at a time, each counted for at most 500 ms | A permit for the whole transfer: 8 slow clients would stop all clones. |

## Measurements

One cluster of five nodes on a 32-core AMD EPYC VM, with 300,000 files, a million commits, HTTPS and default settings. 9690fd9 loaded it, 380c110e
then ran at cluster version 6, and 9690fd9 reopened it for the last column. So the runs did not alternate, and the released server has one. The
host withheld 343 CPU-seconds in these 407 s, and the send lag p99 of pushes was 1.1 to 3.6 ms, so all tails are high. No answer was wrong, and no request of these rows missed.

`bench --large --reuse DIR --warm-up 4s` for 30 s, after one clone on each node. Times are near and in ms.

| measure | main job, two runs | no clones | only depth-1 clones | burst | 9690fd9, main job |
| --- | --- | --- | --- | --- | --- |
| Depth-1 clone, median | 469, 469 | | 481 | 980 | 47,710 |
| Its p99, which is the slowest of about 25 outside the burst | 536, 920 | | 596 | 2,930 | 57,820 |
| Push up to 64 KB, p99 | 18.6, 21.9 | 21.6 | 23.3 | 43.5 | 32.1 |
| Ref read, p99 | 6.0, 7.6 | 7.0 | 8.3 | 40 | 47 |
| Node cores | 12.9, 13.5 | 11.4 | 12.1 | 16.4 | 20.8 |

The burst is 300 `curl` processes on the same machine, ten a second over all five nodes, each with `ls-refs` and a fetch of its result. They got 91
tips. All had status 200 and the full size; their content was not decoded. 300 simultaneous clones through one idle node were all served in 18.6 s.

The next clones went one at a time through one node, with only `main` moving. Stock Git ran `upload-pack` twice on the five generated packs,
**without a repack**, bitmap or commit graph, and beside the nodes' packing.

| clone | first: s, CPU-s | next 20, each a new tip: median s, CPU-s | stock Git's CPU-s | ratio | size against Git's |
| --- | --- | --- | --- | --- | --- |
| Depth 1 | 8.2, 30 | 0.43, 0.78 | 56.5 | 0.014 | 0.98 |
| Blobless | 8.8, 10.5 | 0.039, 0.119 | 4.2 | 0.028 | 1.005 |

These CPU times are the whole node's, which used 0.19 cores without clones. Without that share they are about 0.67 and 0.05. The burst
cost 0.50 per clone; the difference from 0.67 is unexplained. **The CPU targets of 0.03 and 0.02 are not shown to be met.** They were set against a stock Git that took
13.5 CPU-seconds, so the first means 0.4, and the ratio to that figure is 0.037 to 0.058. The blobless target is met only without the background share.

Each change by itself, in CPU-seconds per clone of 233 MB. These are means of 10 clones of one tip, on a Xeon VM at a load average of about 80.

| change | whole | blobless |
| --- | --- | --- |
| The snapshot | 0.571 | 0.043 |
| The pack's SHA-1 without collision detection | 0.504 | 0.039 |
| Response chunks of 256 KiB instead of 64, allocated once | 0.454 | 0.037 |

The last profile, which includes one blobless build, has SHA-1 at 33%, the kernel's side of the socket at 13%, its side of the file at 8%, `memmove` at 7%, and AES and XXH3 at 4% each.

Five clones of curl while it advanced by 1,000 commits to 666925e6 had 1.03 to 1.05 times Git's size, and 0.99 without blobs.

## Wrong guesses

- The pack was assumed to have 116 MB. With 292 MB, the limit is already 0.026 times 13.5 CPU-seconds.
- The first run showed no gain, because the disk was below the watermark. A node then serves every clone per object, and logs nothing about it.

## Review

A second model compared 623 real `git` clones (plain, blobless and sparse, of two moving branches) with the objects of their commits, during damage to
the snapshots, collections, erasures, kills and a restored disk. All were exact, and no erased secret remained or was served. It changed two rules:

- The queue admitted 8 clones per 500 ms even if none had started its response, so on a slow node they could take all read task permits of the repository.
- Below the watermark, which is 750 GB on a disk of 15 TB, no snapshot was written. They now need the reserve and their own capacity.

## Refusals after the HTTP 200

The memory of a clone is known only after its update, which may follow the first keepalive, so it cannot be reserved in the queue. A plain wait
would deadlock clones that each hold some memory, and letting all exceed the budget has no bound. A clone therefore releases its locks and repeats
the step, and one at a time may exceed the budget. It keeps that permit until its end, so its slow client delays the other waiting clones until memory is free.

## Deltas between similar files

Of 400 nearly identical files, a pack had up to 4.0 times Git's size once their stored bases were deleted. With one attempt per blob against the newest
blob of the same MinHash, it has 1.01 to 1.02 times the size of Git's pack with `--threads=1`. More threads make Git's pack larger. Git's sorted window was not built, because an append has no such order.

The wrong guess was that one minimum suffices. Among 300,000 generated texts it caused so many failed attempts that the first build took 14.9 to 16.9
CPU-seconds and 4.1 s, instead of 4.6 to 6.2 and 2.6 s. With four minima a development build takes 11 and 14 CPU-seconds against 6.5 without the search, on a busy
machine. These figures include the change from four threads to eight, and nearly every blob was stored whole, so that only the search inflates it.

The search inflates each blob, so eight threads were charged 48 MiB for one compressible blob of 1 MiB. With the minimum budget, that rejected every
depth-1 clone of the repository. The thread count now depends on the budget.

## What clones do to pushes

`bench --large --commits 1000` over HTTPS for 8 to 10 s, three alternating runs on a 32-core AMD EPYC VM, without endorsements. The burst is ten `curl`
clones of 231 MB per second, about 480 in each run. All had their full size, and the slowest took 0.74 s. Times are near and in ms.

| measure | 383bd410 | 7bda33f5, which writes responses above 4 MiB on the hot workers |
| --- | --- | --- |
| Push p99 without clones | 17.7, 14.5, 14.9 | 16.6, 16.9, 14.9 |
| Push p99 in the main job | 16.0, 14.5, 14.9 | 16.1, 14.8, 14.3 |
| Push p99 in the burst | 21.5, 22.5, 24.5 | 19.1, 19.5, 58.9 |
| Ref read p99 in the main job | 3.7, 3.3, 3.5 | 4.8, 3.4, 3.5 |
| Ref read p99 in the burst | 7.3, 6.8, 8.3 | 6.5, 6.7, 33.8 |
| Slowest clone of the main job | 436, 392, 421 | 448, 411, 415 |
| The node's CPU-seconds per clone of one tip | 0.48, 0.54, 0.47 | 0.50, 0.49, 0.53 |
| CPU-seconds that the host withheld | 6, 3, 13 | 36, 15, 39 |

The clones of the main job do not change the push p99, and the median is 10 ms with or without them. The earlier 19 to 22 ms came from a busy host and a
longer history. In a profile of a development build, validation took about 0.3 ms per push, the wide directory included. The move to the hot workers (498e59be) was
reverted, because its third burst is unexplained. CRC-32 instead of XXH3, also in the last column, gained nothing measurable.

## Not built

1. **A snapshot does not survive an erasure or an idle hour, and none is built in the background.** [Restarts](snapshot-restarts.md) were added later. The next clones wait with keepalives. The parallel prefetch of trees has not been timed on a long history.
2. Blobs above 1 MiB, whole blobs above 128 KiB compressed, and trees get no new delta. Loosely similar files are rarely matched.
3. A started clone that lacks memory for 30 s is refused after its 200. See [B280](bugs/b280-started-clone-refused-for-memory.md).
4. The clone queue also applies to small repositories, and admits only 16 slow clones per second, repository and node.
5. A sparse checkout copies blobs only if a clone with blobs has created the snapshot. It still looks up each want, and was not timed.
6. `blob:limit`, depths above 1, `--no-single-branch` and clients without `ofs-delta` are served per object, like all clones on a nearly full disk.
7. A clone runs the compaction before its own pack, and other appends wait. A clone of a branch that does not fit discards the snapshot of `main`.
8. No metric or log shows builds, damage, the fallback, the indexes' memory or the queue. The disk gauge keeps its name, `refquorum_base_pack_bytes`.
9. The generator has no blobless depth-1 or sparse clone, and the `curl` measurements have no script in the repository.

## Not tested

- Compaction at full size, and any run long enough to reach one. The burst with empty snapshots at full size, on eight cores, or with real `git` clients.
- An erasure at a chosen step of an update or a compaction; one test erases at random times. A collection during either, a client that disconnects during the first build, and failures of `write` or `ftruncate`.
- The reserved headroom, and the 503 of a full queue over HTTP; the queue itself has unit tests. Whether the larger response chunks still fit the 1 MiB that a stream is charged.
- The clients of `tests/clients`, the fuzz targets and the cluster simulation with a tree that is large enough for a snapshot. The first build starts threads of its own.
- The small repository's main job. Its clones now come from a snapshot instead of a shared pack, and a tree below 4,096 objects is listed twice.
