# Writing small packs once

## Problem

At 14,000 pushes/s, five nodes wrote 1,150 MB/s to their one disk. A vote's sync took 2 to 9 ms on average and up to 69 ms.

The limit is one write of each pack per replica: 6.7 KB, or 107 MB/s per node at 16,000 pushes/s. Records and the index add to that.
The storage wrote each pack twice, to the log and to a data file.

## Options

| Option | Assessment |
| --- | --- |
| Log segments become data files | Not built. A segment is written with zeros first, which is also a second write, or else each sync updates metadata. At low rates, votes and padding would make every segment a candidate for compaction. |
| Direct I/O for the data files | Not built. It saves the page cache's CPU time but no byte, and the next push would read its delta bases from the disk. |
| Always write packs to the data file, and sync it before the frame | Not measured at low rates. It adds a sync with a metadata commit to each push of the main job. |
| The same, only above 40 MiB/s | Chosen. It needs no new record: replay treats such a pack like a file pack. |

## Result

`bench main --post-only --read-rate 0 --push-rate 16000 --duration 8s` on an otherwise idle 32-core VM. The two near sites are offered about
12,700 small pushes a second. The versions differ only in `max_logged_pack_bytes_per_second`.

| Packs | MB/s written per node | Near answers/s | Near p50 (ms) | Near p99 | Refused | Indexer, log thread (cores) |
| --- | --- | --- | --- | --- | --- | --- |
| Through the log | 230 | 11,147 | 696, 303 | 1,303, 1,417 | 5,687 | 0.51, 0.11 |
| Written once | 167 | 12,057 | 114, 125 | 680, 518 | 2,281 | 0.32, 0.20 |
| Written once | 172 | 12,422 | 70, 67 | 230, 191 | 534 | 0.30, 0.21 |
| Through the log, d708888 | 259 | 11,994 | 101, 88 | 967, 338 | 5,130 | 0.51, not recorded |
| Through the log, d708888 | 262 | 12,281 | 78, 82 | 565, 340 | 2,907 | 0.37, not recorded |
| Written once, d708888 | 174 | 12,670 | 32, 32 | 79, 81 | 0 | Not recorded |

The first three rows and the last three each ran on one machine. At d708888, all sites together answered 14,620 and 15,220 pushes a
second through the log, and 16,000 with one write. The p99 still misses its target of 50 ms.
