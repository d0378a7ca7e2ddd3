# B155: one impaired replica failed catalog requests of healthy nodes

- **Finder:** two independent testers (models).
- **Symptom:** 503 for a renamed repository, and for every listing, while one replica was catching up or in a partial partition.
- **Cause:** a read of an entry or a root returned the refusal of the first voter, which was the node itself or the nearest replica. A relay was selected only by the group of the name.
- **Fix:** a lagging voter passes a read to the next one at once, and a swap after its refusal. A node without a majority asks itself last. While the peers report different connectivity, the called node reads the entry, and selects a relay by the group of the repository too.
- **Same mistake, found by a reviewer (a model):** a lagging replica refused a proxied `unclonable-refs`, and so an export through a healthy node. Only a replica that the client has called now waits for itself.
- **Cost:** during a partial partition or a stalled disk, one more read for a name that the node cannot open from its cache. A field and a variant in peer messages.
- **Tests:** `refquorum-cluster-simulation`, `sequences::catalog::*`.
