# K22: nodes trust every peer with a certificate of their CA

A model compared this admission with the manual and the code. A [later run](suspected-cases.md) agrees. The fault model excludes what still holds.

| Admission | Today |
| --- | --- |
| An empty node joins any cluster that lists its name and address under the same CA | Holds. An empty node has no `cluster_id` to compare, and this is how a lost disk is replaced. The manual requires one CA per cluster. A node with a map refuses the peers of another cluster. |
| Peer certificates have no revocation list, so the key of a removed node stays valid | From cluster version 8 on, the nodes [refuse a removed node](b720-removed-node-keeps-peer-access.md). They serve any other that is not in the map, which a joining node needs. The rotation of the CA ends that, also for open connections. |
| A replica stores a peer's pack after checking only CRCs | Holds, except that a repair verifies the hash. The CRCs reveal the damage of a disk or a temporary file on the way ([B16](b016-lost-temporary-page.md)). They do not reveal a certified peer that runs other software. |
