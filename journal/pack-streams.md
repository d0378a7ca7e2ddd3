# Replicating a large push

The coordinator streams a pack above 128 KiB to the replicas while it arrives, and its manifest after the validation. The POST of a
far push takes two round trips instead of four, and every size takes about half the time.

## Problem

Such packs are 1 to 2% of all pushes, so they set the p99 over all sizes. Their steps ran in sequence: the upload, a barrier, the validation, the
coordinator's syncs, a request to each replica, that replica's download, its syncs, and the transaction.

An earlier prototype (8122040) streamed too. Its receivers stored packs whose name and token nobody had confirmed, ignored erasures, and
held a thread for as long as the client took.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who confirms a far push | Each receiver, with its own barriers of 1 ms. The credential and the root travel in the stream. | The coordinator: a third round trip. The manifest with the Accept: also two round trips, but a transaction whose objects no majority has yet (B111). |
| Who confirms a near push | The coordinator, beside the upload and the validation | Each receiver: the far one would lag the Accept by 25 to 50 ms. |
| Number of barriers | Two: before the first file, and after the last byte | One at the start misses a revocation during a slow upload (B66). One at the end lets a revoked token write to five disks. |
| The order of the insertions | Concurrent, unless `max_stored_size` is set | The coordinator first: it adds two syncs, and a far barrier. |
| An erasure during a stream | It ends the stream, and waits for the deletion of its files. | Waiting for the stream lets a slow client fail the erasure. Ignoring it leaves the bytes in `spool/`. |
| An Accept that overtakes its stream | A short request on the frame connection announces the tips after the validation, and the replica's fetch waits for the stream. | Tips at the start: a stalled upload would block the fetches of the same commit. A wait at the source holds one of its threads. |
| A barrier that finds another owner of the name | The request keeps a descriptor of the spool file, and copies it for the second attempt. | A barrier before the validation, as before |
| A failed stream | The replica downloads the pack, as before. | Resuming the stream |

New values outside the pack are still copied by a request after the stream (B208).

## Results

Median POST in ms from `bench large-pushes` through `east-1` and `far-1`, three times alternately on an idle 32-core VM. Both versions have endorsements.
The values for 100 MB are single pushes.

| Size | Near, before | After | Far, before | After |
| --- | --- | --- | --- | --- |
| 100 KB, an attachment | 4.1, 4.1, 3.7 | 4.2, 3.8, 4.4 | 28, 28, 29 | 28, 28, 29 |
| 200 KB | 14.6, 13.8, 15.0 | 7.6, 7.6, 8.0 | 109, 110, 109 | 57, 56, 58 |
| 1 MB | 28.9, 30.2, 29.3 | 12.8, 12.5, 13.7 | 123, 122, 121 | 64, 63, 65 |
| 1 MB, proxied | 31.0, 33.3, 31.1 | 16.2, 17.6, 19.0 | | |
| 10 MB | 172, 177, 169 | 69, 62, 73 | 256, 253, 238 | 115, 114, 124 |
| 100 MB | 1,577, 1,742, 1,513 | 558, 680, 612 | 1,703, 1,437, 1,601 | 970, 683, 717 |

The figures include two smaller changes, which were not measured separately: an upload reads ahead during each write to its spool file,
and the [checksum runs beside the scan](validation-cost.md).

`bench isolation --parts large-pushes --large-pushes 4 --files 1000 --commits 50 --branches 2000 --duration 3s`, in the same runs:

| Near, ms | Before: alone | Beside pushes of 50 MB | After: alone | Beside pushes of 50 MB |
| --- | --- | --- | --- | --- |
| Small push, median | 5.8, 6.3, 5.8 | 7.8, 6.3, 5.8 | 5.7, 6.1, 7.4 | 5.8, 6.4, 9.5 |
| Small push, p99 | 18.4, 17.0, 16.4 | 20.0, 16.8, 15.2 | 18.8, 20.9, 12.4 | 9.4, 10.1, 16.8 |
| Ref read, p99 | 6.5, 4.4, 3.0 | 8.5, 5.9, 3.3 | 3.0, 3.8, 5.9 | 3.7, 5.0, 7.9 |
| Large push, median | | 1,868, 1,753, 1,499 | | 619, 721, 922 |

The first run before and the last one after waited 35 s for their host's cores. The interference is the same within the noise: streams have their own
connections, and keep the [paced writeback](push-interference.md).

## Review

A second model revoked tokens, changed, erased and deleted repositories, and stopped nodes during stalled uploads. A peer's shutdown waited its full 20 s
for a stream, whose duration a client of another node controls. The shutdown now ends the incomplete streams first.

## What remains

A node without a seat receives the whole upload before it forwards it, and the validation starts only at the last byte.
Without a near majority, the receivers' two barriers are far ones, so a pack above 512 KiB then gains no round trip.
