# B254: an excluded node wrote an erased secret into a bundle

- **Finder:** an independent tester (a model).
- **Symptom:** a node started from an image that preceded an erasure, after a recovery had excluded it, and saved the erased ref. A repeated purge also did not find a bundle that was saved after it (B239).
- **Fix:** the node omits a value if it has never heard of an erasure with a retention of 0, that erasure happened in the node's own generation, and the recovered replicas have a later version of the ref and no unpurged history entry up to the version of the value.
  It saves any other value. The log, a metric with an alert, each later erasure, and a purge of the name report the bundle.

| Option | Result |
| --- | --- |
| Save no bundle after a missed erasure, or let an erasure delete bundles | Rejected. An unrelated erasure would destroy the only copy of an acknowledged update. |
| Omit each value whose ref has a later version | Rejected. The recovered replicas use the versions of the excluded updates again. |
| Require only that the erasure precedes the latest recovery | The first design. It is wrong for an erasure between two recoveries, so the map now names the generation that a recovery ends. |
| Assume that a replica with the horizon has all earlier updates | The second design. An independent reviewer (a model) recovered from one replica that had the horizon but had missed an acknowledged push. After three further pushes, the bundle omitted its only copy. The member now checks its history too. |
| Record bundles in the index or the map | Rejected. The record would lack the bundles of 0.6.0, be lost in a rebuild or recovery, and outlive a file that an operator deletes. The paths have the id and the name. |

- **Cost:** one request per differing repository, and one more per 4,096 refs after a missed erasure. A purge that finds nothing sends one request to each node.
- **Limits:** a completed purge finds a later bundle only under the name that the excluded node knew, and only on a responsive node.
  The history check needs the entries since the recovery. If they have expired or been purged, or the member has missed their updates, the bundle omits an update that every source had missed before the erasure.
- **Tests:** `sequences::excluded_bundles`.
