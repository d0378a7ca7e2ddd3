# Coverage-guided fuzzing

libFuzzer ran with debug assertions, from an empty corpus and `fuzz/git.dict`, at low priority on a loaded machine.
**It found no panic, timeout or failed assertion, and no allocation above 32 MiB.** The runs were short and the
inputs at most 1 KiB, so they say nothing about limits; `tests/integration/limits.rs` covers those.

| Target | Seconds | Executions | Checks beyond the absence of a panic |
| --- | --- | --- | --- |
| `pkt_line` | 150 | 5,400,506 | Round trip |
| `push_request` | 150 | 520,243 | The split of the body does not matter |
| `upload_pack` | 390 | 1,212,281 | Every error blames the request |
| `pack` | 690 | 375,774 | An accepted pack can be stored, generated and validated again |
| `delta` | 150 | 3,191,987 | Round trip |
| `object` | 690 | 818,051 | The same result whole and as a delta |
| `peer_message` | 390 | 5,023,280 | Round trip. The last 240 s included peer packs. |
| `transport` | 150 | 755,163 | The split of the stream does not matter |
| `token` | 150 | 2,576,125 | No input authenticates |
| `log_record` | 150 | 4,047,690 | Round trip |

- A fuzzer cannot guess oids, zlib streams or trailers. The Git targets expand single bytes to stored oids, and
  compress and checksum the entries themselves.
- libFuzzer lengthens inputs slowly by default: after 150 s, `pack` was still at 25 bytes. With `-len_control=0`,
  another 240 s raised its covered edges from 6,250 to 7,428.
- `pack` is the slowest target, at 290 executions per second. Without AddressSanitizer it reached 860. 300 s each
  of `pack` and `object` ran that way, and so without the allocation check.
- The transport, token and log decoders are private. The targets include their source files by path, which keeps
  fuzzing hooks out of the crates.
- Not fuzzed: the bodies of peer RPCs and heartbeats (derived postcard decoders), and log recovery as a whole.

## A later run

45 s per target, after the transport and the peer pack had changed, had one finding. `read_peer_pack` reserved 503 MB for the entry count that
a 19-byte input declared; the reservation had been added to keep a million-object transfer from doubling its table. It now waits for 1,024 real entries.

## Landings, patches and archives

Each target ran for 20 minutes from an empty corpus, with the limits of `fuzz/run` and the default stack, on a busy machine. None had a finding.
The inputs have at most 1 KiB, so the large cases are left to `merge::limits` and `archives`. The runs precede the fixes of B850, B910 and B912.

| Target | Executions | Checks beyond the absence of a panic |
| --- | --- | --- |
| `merge` | 105,826 | The pack is valid, and a batch has the results of its single changes |
| `patch` | 1,013,249 | The patch turns the first text into the second |
| `archive` | 328,971 | The archive is complete, and has its declared lengths |
