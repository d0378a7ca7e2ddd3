# Cached ref listings

## Problem

A `git push` with an unscoped token downloads every ref: 1.47 MB at 20,000 branches, 400 times a second, while the
refs change 400 times a second. A cache of whole responses would be invalid at almost every request. Each response
must also show exactly one snapshot.

## Options

| option | result |
| --- | --- |
| Encode and compress for each request | Not built. At zlib-rs's 210 to 280 MB/s for level 1, compression alone is 5 to 7 ms a request. |
| One gzip member per chunk | Not built. It relies on every HTTP client decoding concatenated members. |
| Chunks of about 128 refs, each ending in a sync flush, in one gzip member | Chosen. The CRC of the member is combined from those of the chunks. |

The cache key is the prefix, the line format and the encoding. One listing per repository, sliced by prefix, would
share more, but a request for 300 refs would then build the chunks of a million. The first ref is not cached, because
the v0 capabilities and the JSON comma both make it special.

A request moves the listing to its own snapshot, even backwards, by encoding the chunks in which the two snapshots
differ. Moving to the newest local snapshot would avoid that, but only a read checks that the repository still exists:
after a deletion the newest snapshot is an empty listing.

## Measurements

Provisional: single 3 s runs with `wrk` on a 32-core VM at load average 60, with 20,001 unchanging refs. The CPU time
is that of the called node, user and system. `/healthz` cost 22 µs in the same run.

| full push advertisement | bytes | CPU per request |
| --- | --- | --- |
| gzip | 528,898 | 0.44 ms |
| identity | 1,473,208 | 1.04 ms |

More than half of each is the kernel. Combining the CRCs is about 8% of the gzip case.

With `refquorum bench --unscoped` for 5 s, at 400 whole pushes/s and 4,000 reads/s, each node used 0.75 to 0.87 cores
in all, and no answer was wrong. The load average of 95 made its latencies meaningless.

Not measured: other chunk sizes and compression levels.
