# B254: an excluded node wrote an erased secret into a bundle

- **Finder:** an independent tester (a model).
- **Symptom:** a node started from an image that preceded an erasure, after a recovery had excluded it, and saved the erased ref. A repeated purge also did not find a bundle that was saved after it (B239).
- **Fix:** after an erasure, its coordinator writes a hash of the name, version and oid of each replaced value whose object it has removed to the register `refs/.erased-values`, with the ref's current value.
  Every replica first confirms that it has all earlier updates with their objects, so a recovery that keeps the record has missed none.
  The node omits a value only if a member has that hash and the objects of that successor, which include their common ancestors. It saves any other value. The log, a metric with an alert, each later erasure, and a purge of the name report the bundle.
  The purge of a renamed repository leaves a hash of its id in the register `purged-ids` of the name, so a repetition finds a bundle under any earlier name.

| Option | Result |
| --- | --- |
| Save no bundle after a missed erasure, or let an erasure delete bundles | Rejected. An unrelated erasure would destroy the only copy of an acknowledged update. |
| Omit each value whose ref has a later version | Rejected. The recovered replicas use the versions of the excluded updates again. |
| Require only that the erasure precedes the latest recovery | The first design. It is wrong for an erasure between two recoveries. |
| Assume that a replica with the horizon has all earlier updates | The second design. An independent reviewer (a model) recovered from one replica that had the horizon but had missed an acknowledged push. After three further pushes, the bundle omitted its only copy. |
| Also require that the member has no unpurged entry of that version | The third design. An absent entry proves nothing once the history has expired or been purged. It also omitted a value that was replaced but still reachable. |
| Record the values although a replica is unreachable | The fourth design. A deleted ref has no successor, so a bundle omitted ancestors that only a ref reached which the recovery's source had missed. Such an erasure fails, and its repetition reports the bundle. |
| Omit all refs of an image that precedes a confirmed erasure (1e8299a3) | Rejected, although it fixes most of B272. An independent reviewer (a model) found that it omits the only intact copy of a live ref whose objects are damaged on every source. |
| Record the version of each ref at the erasure | Rejected. The size grows with the refs, and a write of a directory raises a version without replacing the value. |
| Record bundles in the index or the map | Rejected. The record would lack the bundles of 0.6.0, be lost in a rebuild or recovery, and outlive a file that an operator deletes. The paths have the id and the name. |

- **Cost:** an erasure scans the coordinator's history, and commits one more transaction of at most 23 KiB. The excluded node sends one request per 4,096 refs of a differing repository.
  The purge of a renamed repository commits one more transaction. A purge that finds nothing sends one request to each node.
- **Limits:** a repeated purge finds a bundle only on a responsive node. A name keeps the last 1,024 ids.
  The register keeps 512 values. An erased value without a hash is saved and reported ([B272](b272-repeated-erasure-records-nothing.md)).
  So is one whose successor has been removed too, which an independent reviewer (a model) showed with two erasures of one ref.
  Damage on every source disables the record ([B445](b445-bundle-omits-only-intact-parent.md)).
- **Tests:** `sequences::excluded_bundles`, `recovery::bundle_files`.
