# Where a push spends its time

A near push takes 5.1 ms over HTTP on the small repository, and 7.7 ms over HTTPS on the large one. Round trips and the sync are 2.3 ms of that. The rest is
spread over hand-overs of about 0.1 ms each, a TLS handshake of 1.5 ms, and 0.3 to 0.6 ms of validation. The targets of 3.3 ms at the median and 4.5 and 6 ms at the p99 are missed.

## Trace

A diagnostic build recorded timestamps in the generator and in all nodes, and joined them by branch. The peer stages follow the replica whose vote completes the majority.
Standard load on an idle 32-core VM, without LTO; one run each, of 5 and 10 s. The large repository had 50,000 commits. Times are in µs, stages under 50 µs are omitted, and the floors are estimates.

| stage | small, HTTP: p50, p99 | large, HTTPS: p50, p99 | floor |
| --- | --- | --- | --- |
| The generator wakes | 77, 529 | 93, 1,015 | 0 |
| Connection and handshake | 105, 513 | 1,654, 3,469 | 30 without TLS |
| GET, until the read starts | 109, 639 | 256, 1,295 | 20 |
| Prepare reaches the peer | 713, 1,092 | 749, 1,322 | 500 |
| The barrier returns | 799, 1,454 | 852, 1,870 | 500 |
| The client has the advertisement | 96, 502 | 169, 1,090 | 20 |
| POST, until its handler starts | 98, 591 | 140, 1,016 | 20 |
| The response headers are flushed | 67, 402 | 82, 464 | 10 |
| Validation | 321, 1,267 | 562, 1,756 | 100 |
| Accept reaches the peer | 775, 1,059 | 821, 1,465 | 500 |
| The log thread wakes | 93, 425 | 108, 557 | 0 |
| Write and sync | 336, 683 | 389, 1,005 | 235, measured alone |
| The peer loop sends the vote | 72, 245 | 82, 329 | 0 |
| The vote reaches the coordinator | 597, 822 | 617, 1,178 | 500 |
| Commit, until the handler resumes | 161, 599 | 186, 1,280 | 30 |
| The client has the report | 165, 610 | 218, 1,216 | 20 |
| Whole push | 4,994, 6,668 | 7,741, 11,586 | |

- **No stage makes the tail.** In the slowest 3% of the pushes, the largest excess is validation on the small repository (0.55 ms) and the handshake on the large one (0.8 ms).
  Nearly every other stage is about twice its median.
- **Clones do not make it either.** Without them, the large repository's p99 was 11.9 ms.
- **Idle cores cost up to 1 ms.** With a spinning idle-priority process on every core, so that none halts, the median fell from 5.5 to 4.4 ms, though the generator then fell behind with its reads. Without any reads it was 4.8 ms.

## The handshake

On the small repository HTTPS added 1.7 ms to the median, in one run. The generator computes for 0.6 ms, of which an unused P-384 key share is a part, and the node for 0.39 ms;
the rest is the connection and three wakeups. Without session tickets, the node's last step took 40 instead of 88 µs. They stay, because load balancers can resume.
Writing to the peers that complete a majority first saved 20 to 30 µs per round, which did not show in the whole push, and was dropped.

## Changes to validation

A push into the 5,000-entry directory stored that tree whole whenever its base was four deltas deep, as most packed trees are. An object of a small pack may now be one
delta deep per KiB of its size, up to 50. A tree that was resolved as a base stays in the cache. The two were measured together, in one run each:

| version | validation p50 | validation p99 | whole push p99 |
| --- | --- | --- | --- |
| Before | 758 µs | 3,004 µs | 12.4 ms |
| After | 562 µs | 1,756 µs | 11.6 ms |

Two further runs of the new version, on the same cluster after a restart, had medians of 780 and 681 µs, and the one without a stall a p99 of 2,302 µs. The gain at the median is thus within the noise.

## Not built

| idea | reason |
| --- | --- |
| Loading the ref's trees during the advertisement's barrier | The changed paths are unknown until the POST. The previous commit predicts none for a branch's first push and half for the others, so it would save about 0.1 ms at the median and nothing at the p99. |
| Commit on the next frame; larger batches for the far replica | By calculation, those messages are about 2,500 of 70,000 a second. Under a backlog, the cycles of [event-loops.md](event-loops.md) batch them. |
| An unwritable default branch as `.have` only | It changes the documented advertisement, and by calculation 0.6% of the advertisements wait for that branch. |
| `O_DSYNC` instead of `fdatasync` | 224 against 235 µs for 8 KiB. |
| A short poll while a reply is due | It would spin for the 2.3 ms of every push's round trips. |
