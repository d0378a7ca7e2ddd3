# Runs of the suspected cases

These cases had only been read. A developer (a model) ran each once on release 0.5.0, on a shared 32-core machine with a load average of 20 to 67. No run had a wrong answer.
K50 was a bug, and is [fixed](k050-long-poll-at-replica-shutdown.md).

| Case | Run | Result |
| --- | --- | --- |
| [K18](k018-limits-of-an-erasure.md), an erasure fails or leaves remains | Purges with a stopped node, with a `damaged-*` directory, after a drain and after a removal. A search of all files followed each. | As documented. The first two got 504 that named the node, and 204 once the cause had ended. No file had the blob after a 204. The ref's name stayed in the index. A slow clone was not run. |
| [K22](k022-trust-in-peers.md), the key of a removed node | A node kept running after `cluster remove`, and was then started on an empty disk. | It answered 503 at first. On the empty disk it joined as a new active node and served reads, as any node with a certificate of the CA does. A removal thus revokes nothing. No forged peer request was tried. |
| K27, a rebuild never ends | `copy_rate=1MiB`, `bench --push-rate 200` on 1,000 branches, which grows faster than that, and an erased node. | It ends: the node was ready after 168 s under load, and no push through another node failed. A copy imports one snapshot, and repeats that at most 16 times. See below for the duration. |
| K29, requests without an answer | The main job for 50 s with `--max-push-size 5000`, on one machine. | Not reproduced. All 2 million requests were answered, the slowest after 349 ms. |
| K33, packing holds up compaction | An import of 100,000 commits, while 64 MiB of another repository became garbage with `retention=1s`. | By the size of `data/`, the packing ended after 10 s, and the 64 MiB were free after 12 s. An import that takes minutes was not run. |
| K34, memory under long load | One hour at 40 pushes/s and 2,000 reads/s on 2,000 branches, with `retention=1m` and caches of 16 MiB. | Not settled. A node's mean anonymous memory was 358, 442, 486 and 503 MiB after 10, 30, 50 and 60 minutes, while the disk use of the cluster grew from 1.1 to 1.9 GiB. The growth slows, but the run does not show that it ends. |
| K38, a hot repository delays others | `bench isolation` with one core per node, 100,000 hot reads/s and 5,000 hot pushes/s. | Reproduced; it is a limit in the README. The other repository's lookup p99 rose from 49 to 358 ms beside the hot reads, and 30 of its reads got 503 `overloaded`. None of its pushes failed. |

- **The duration of K27.** By the code, the history copy also takes the entries that are newer than its snapshot, from each of three sources in turn. It fetches their objects within `copy_rate`, even in the last passes, whose
  other fetches are not throttled. That was not changed: the copy is finite, and the history is what keeps replaced values.
- **One stall in the hour of K34.** Within 0.25 s, 13 pushes through four nodes had an unknown outcome, and 146 requests of the run were refused because an update was undecided. Barriers were answered but votes were late, which
  fits a stall of the one disk that all nodes shared with other programs. That cause is not confirmed.
