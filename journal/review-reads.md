# Logs, comparisons and archives in stateless pages

**Decision.** A cursor has the oids of the first page and a position, so any node continues it and none keeps state. Results follow stock Git's defaults. [docs/reads.md](../docs/reads.md) describes them.

## Problem

With only commits, trees and files, a diff of eight files took 48 requests, and a log one per commit.

Unless stated otherwise, the figures are single runs of a development build over HTTP, on a shared 32-core machine at a load average of 27 to 42. "Git's history" is its 54,148 commits up to 2018.

## The position in a log

| Option | Result |
| --- | --- |
| Only the queued commits | Repeats a commit that is newer than one of its children. Rejected by reasoning. |
| The last commit that was alone in the queue, and a count | Exact, but Git's history has few such commits, so a page repeats most earlier ones: up to 72 ms. It remains as the fallback. |
| The queued commits, the 16 visited ones with the earliest times, and the earliest time of the others | Chosen. A parent before that time is certainly new. Any other causes the fallback. |

The guess that 128 queued commits suffice was wrong: Git's history has up to 177, and 87 of its 542 pages fell back. With 204, which still fit nginx's request line, the p99 of a page fell from 68 to 7.9 ms.

## Other choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| The position in a tree | An index per level | A path can exceed a URL, and is ambiguous in an imported tree that is unsorted or repeats a name. |
| Renames in pages | Each page repeats the detection: 305 instead of 66 ms per page of a comparison of 335,000 files | A cache is state that an erasure must clear. Detection within a page makes the result depend on `limit`. |
| Similarity | Git's chunk hash and its three passes | A ratio from a line diff has another threshold. |
| Unsafe names in an archive | A pass over the trees before the first byte | A check while streaming could only truncate the response. |
| Threads | Queues of their own | With those of fetches, 16 long traversals would block a repository's fetches. |
| gzip | Level 2: 8.6, 8.8 and 8.3 s for 149 MB of 300,000 files | Level 6: 15.8, 16.7 and 15.5 s for 115 MB. It finishes sooner only below about 75 Mbit/s. Both are release builds, alternating on an idle machine. |

## Agreement with Git 2.47 on its own history

| Request | Equal |
| --- | --- |
| The whole log in pages of 100; the logs of four paths | All |
| Random ranges; merge bases | 40 of 40; 200 of 200 |
| The files of comparisons, with 104 renames | 316 of 316 |
| Their patches, byte for byte | 15,459 of 15,459 |
| Archives; recursive trees | 3 of 3; 3 of 3 |
| Random ranges with a path | 32 of 40 |

The other eight have one or two more merges, and lack nothing. Each such merge has an excluded parent. Git means not to simplify a merge to one, but knows only the excluded commits that its walk by date has reached. Reproducing that would make the answer depend on commit times.

## Found in review

| Defect | Fix |
| --- | --- |
| A detection of renames never ended in repeated empty directories, and hashed a repeated blob once per path. A page of a comparison did not count its trees, nor an archive its patterns. | One cost per traversal. The first two now get 422 after 13 and 18 s. A timeout was rejected, because the answer would depend on the load. A count of entries would miss large trees and blobs. |
| The inflation before a `Range` continued after its client had left: 11 to 12 s of CPU time for 12 requests for the last byte of 417 MB. | The response owns a cancellation guard: 0.4 to 0.6 s. Both are totals of eight nodes. |
| The `tar` crate rejected a long path whose first 100 bytes end with `/..`, or whose first byte is not UTF-8. | Pax headers, as in Git |

## Not done

- The cost underestimates patterns with several wildcards. With 1,000 of them, an archive of repeated directories runs for over 90 s before its 422, unless its client leaves.
- Each page of a range walks to its branch points: a median of 79 ms, and at most 450 ms, for ranges of up to 3,000 commits of Git's history. A stored graph would shorten that.
- The log of a rarely changed path reads a tree per commit: 0.4 to 0.6 s in Git's history, where Git takes 0.5 to 1.0 s without Bloom filters.
