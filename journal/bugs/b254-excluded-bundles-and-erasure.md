# B254: an excluded node wrote an erased secret into a bundle

- **Finder:** an independent tester (a model).
- **Symptom:** a node started from an image that preceded an erasure, after a recovery had excluded it, and saved the erased ref. A repeated purge also did not find a bundle that was saved after it (B239).
- **Fix:** after a successful erasure, each replica reads all refs on a majority and confirms that it has their objects. The coordinator then writes the register `refs/.completed-erasures`.
  Whoever has that value has all earlier updates, so a recovery that keeps it has lost none. For a retention of 0 it has the group's generation and the erasure count, and data of that generation with a lower count saves no ref.
  It also has hashes of the name, version and oid of the removed values, for other retentions and generations. The node saves any other value. The log, a metric with an alert, each later erasure, and a purge of the name report the bundle.
  The purge of a renamed repository leaves a hash of its id in the register `purged-ids` of the name, so a repetition finds a bundle under any earlier name.

| Option | Result |
| --- | --- |
| Save no bundle after a missed erasure, or let an erasure delete bundles | Rejected. An unrelated erasure would destroy the only copy of an acknowledged update. |
| Omit each value whose ref has a later version | Rejected. The recovered replicas use the versions of the excluded updates again. |
| Require only that the erasure precedes the latest recovery | The first design. It is wrong for an erasure between two recoveries. |
| Assume that a replica with the horizon has all earlier updates | The second design. An independent reviewer (a model) recovered from one replica that had the horizon but had missed an acknowledged push. After three further pushes, the bundle omitted its only copy. |
| Also require that the member has no unpurged entry of that version | The third design. An absent entry proves nothing once the history has expired or been purged. It also omitted a value that was replaced but still reachable. |
| Record hashes with each ref's successor, also after a failed erasure | The fourth design. It saved an erased value after 512 later ones, after a second erasure of the ref, or if the history had expired (B272). A deleted ref has no successor, so it omitted ancestors that only a lost ref reached. A failed erasure has promised nothing, and its repetition reports the bundle, so it now records nothing. |
| Record the version of each ref at the erasure | Rejected. The size grows with the refs, and a write of a directory raises a version without replacing the value. |
| Record bundles in the index or the map | Rejected. The record would lack the bundles of 0.6.0, be lost in a rebuild or recovery, and outlive a file that an operator deletes. The paths have the id and the name. |

- **Cost:** an erasure scans the coordinator's history, sends one more request to each replica, and commits one more transaction of at most 21 KiB. The excluded node sends one request per differing repository.
  The purge of a renamed repository commits one more transaction. A purge that finds nothing sends one request to each node.
- **Limits:** a repeated purge finds a bundle only on a responsive node. A name keeps the last 1,024 ids.
  Where the hashes decide, an erasure examines the newest 65,536 entries of its coordinator, and the register keeps 2,048 values. An erased value without a hash is saved and reported (the rest of B272), as is one
  whose record a full disk has refused. If an erasure follows the recovery, a lost update can descend from the erased commit. No rule can then keep the one and omit the other.
- **Tests:** `sequences::excluded_bundles`, `recovery::bundle_files`.
