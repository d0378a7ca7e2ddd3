# Replicating a large push

The coordinator streams a pack above 128 KiB to the replicas while it arrives, and sends its manifest after the validation. A far push takes three
round trips, and every measured size takes half the time.

## Problem

Such packs are 1 to 2% of all pushes, so they set the p99 that users see. Their steps ran in sequence: the upload, a barrier, the validation, the
coordinator's sync, a request to each replica, that replica's fetch of a newly generated pack, its sync, and the transaction.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Direction | The coordinator sends the spool file: one round trip. | The replicas fetch: two, and a third if the history is longer than 16 commits. |
| The barrier | Only after a failed check, as for a small pack. It existed because a spool file could be used once, so the request keeps a descriptor and copies the file for a second attempt. | A barrier beside the upload still precedes the manifest at the far site. |
| The manifest | In the stream, after the coordinator has stored the pack. | With the Accept: two round trips, but the vote would wait for two syncs on another thread, with readers blocked meanwhile. Before the local insertion: a pack above `max_stored_size` would fill the peers' disks. |
| A replica whose Accept overtakes the stream | The source delays that replica's fetch until the stream ends. Only it knows that the pack is valid and complete. | The receiver waits for a stream that announces the oid: a stalled upload of the same commit would block its fetches. |

The receiver fetches missing prerequisites without that wait, because two streams can be each other's prerequisites.

## Results

Median whole push in ms of one incompressible blob, with a scoped token on an idle cluster. Twice alternately, on 10 reserved cores of a machine at
a load average of 120 whose disk was shared, so the delays of both versions are inflated. 25 pushes each, and 3 of 50 MB.

| Size | Near, before | After | Far, before | After |
| --- | --- | --- | --- | --- |
| 200 KB | 28.3, 27.8 | 13.8, 13.1 | 194, 205 | 87, 86 |
| 1 MB | 45.1, 48.1 | 24.7, 23.2 | 207, 210 | 96, 95 |
| 50 MB | 748, 734 | 393, 391 | 985, 856 | 484, 484 |

The gains of the barrier's removal, the direction and the overlap were not measured separately.
