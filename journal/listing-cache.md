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

## The whole unscoped push

Its near p99 was 35 ms against a target of 25, and the generator spent 9 ms of CPU on each advertisement: half in
zlib-rs, and half to parse it twice and check it. The best of 15 offline runs on 20,000 random oids:

| encoder | refs per chunk | bytes | µs per chunk | ms to inflate: zlib-rs, sirocco |
| --- | --- | --- | --- | --- |
| zlib-rs level 2, as used | 128 | 524,815 | 58 | 2.8, 1.4 |
| zlib-rs level 6 | 128 | 522,098 | 74 | 3.0, 1.5 |
| sirocco level 1 | 128 | 520,042 | 38 | 3.0, 1.4 |
| zlib-rs level 2 | 512 | 540,124 | 241 | 2.7, 1.1 |

No encoding makes the client much faster, so the format stayed. zstd was not tried: not every client decodes
concatenated frames. These changes were measured together only:

- The generator inflates with sirocco. A real `git` uses zlib and is slower than either.
- It parses and checks all refs once, before the POST. The check used to follow the push, outside its latency.
- It has one thread per 4 pushes/s instead of 16, because an agent waited whenever another on its thread was decoding.
- A node encodes up to 12 changed chunks on the request's thread instead of 2. About 5 change between two requests,
  so most had waited for a low-priority thread.

With `bench --unscoped --duration 5s` on a 32-core VM, the near p99 fell from 39.4 ms (one run) to 24.6, 24.6 and 23.7 ms,
and the median from 19.7 to 14.6 to 15.0 ms. Without the additional threads it was 25.1 to 26.9 ms. Running them at nice 19
gained nothing.
