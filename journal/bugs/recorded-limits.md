# Three limits that were recorded without a reproduction

A model examined them on version 0.4.0. No code changed.

- **A rebuild that never ends.** Not reproduced. With `copy_rate = "1MiB"` and a repository of 13 MiB that grew by 2.9 MiB/s, an erased node was ready after 14 s (one run).
  A copy imports one snapshot, refreshes it at most 16 times and only while the lag shrinks, and then votes. Growth therefore cannot prolong it without bound. The node then
  catches up outside `copy_rate`. A machine that is slower than the writers was not tested.
- **The key of a removed node.** A drained and removed node that kept running answered reads and a write with 503, and failed `/servingz` and `/readyz`. After a reboot it did not
  rejoin (one run). Its certificate still authenticates peer requests: after the reboot it had a later revocation list. With an erased disk it joins again, which is the documented way to add it.
  Only a rotation of the CA ends that access, because there is no revocation list for certificates. That is still open, and is a stated limit.
- **An erasure that fails or leaves remains.** Read, not run. An unreachable node, a retained group, a pinned object and a `damaged-*` directory each give 504 with the node's name, so none is a false
  success. The disk of a removed node is out of reach, and ref names and oids stay in the index until its next compaction. Both are stated limits, and remain.
