# B970: a healthy cluster refused landings at 2,000 a second

- **Status:** no defect was found. The lower capacity is a cost of other fixes.
- **Why it breaks no promise:** A node at [overload](../../docs/api.md#overload) refuses requests, and a refused landing has no effect. [The limit of the queue](../../docs/landing.md) is documented, and the rate at which it fills depends on the machine, so no deterministic test can show it.
- **Finder:** a model, in [the comparison with 0.7.0](../cost-of-version-8.md).
- **Symptom:** Up to 15% of the landings got 503 for the limit on peer connections (B476). Release 0.7.0 refused none.
- **Cause:** A batch whose pack exceeds the size of an attachment is pulled by the replicas before its transaction, which takes longer. Once a backlog has made the batches that large, they stay so while the load lasts.
  Both releases have this state. Release 0.8.0 has more work per change on the serial path, so it has less headroom, and it refuses a backlog above 1,875 changes at 20,000 descriptors, which 0.7.0 queued for up to 10 s.

`bench land --branches 2000 --duration 8s` on release builds, with `--near-rtt 80ms --far-rtt 100ms`, so that the number of batches shows the round trips. The machine was overloaded, so only counts are given.

| measure | landings per second | 0.7.0 | 0.8.0 |
| --- | --- | --- | --- |
| Batches for 257 changes | 30 | 34 | 33 |
| Log syncs of all nodes | 30 | 1,287 | 1,320 |
| MB in peer frames | 30 | 7.3 | 7.3 |
| Batches for 2,014 changes | 250 | 19 | 18 |
| Pulls, and their MB | 250 | 65, 18.3 | 60, 18.6 |
| Read calls per change on a replica that does not land | 100 | 8 to 9 | 17 to 18 |
| KB that those calls read | 100 | 9 to 10 | 26 to 29 |

A profile of 0.8.0 at 400 a second has about 440 samples on the serial path: the build, the landing replica's insertion and that of one other replica. About 115 of them are the verification of
delta bases (B435) and the lookups of stored duplicates, and 14 the search for landed commits. The search for receipts has two digests per change, and runs beside the build.
With round trips of 8 ms and 400 landings a second, 0.7.0 entered the slow state and 0.8.0 did not; at 600 a second and 1 ms it was the reverse. Nothing was run at 2,000 a second.

- **Rejected options, none measured:** Without the verification, a replica votes for a commit that it cannot read. Without the limit, queued landings exhaust the descriptors. A higher descriptor limit raises it.
