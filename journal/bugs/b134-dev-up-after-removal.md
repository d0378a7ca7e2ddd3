# B134: `dev up` could not reopen a cluster whose founder was removed

- **Finder:** an independent tester (a model).
- **Symptom:** `cluster.json` was never written.
- **Cause:** `dev up` waited for `/readyz` of every founder.
- **Fix:** it stops waiting for a node that the map of a ready node does not list.
- **Cost:** none.
- **Test:** `dev_cluster::reopens_a_cluster_whose_founder_was_removed`.
