# A node that was removed with a foreign disk could not join again

- **Finder:** a new seed of the whole-node simulation.
- **Symptom:** a node ran on the disk of another cluster, and was removed and erased. It never joined, until its peers restarted.
- **Cause:** the peers kept its last report, which was foreign, and refused its requests. A node outside the map sends no heartbeat that could replace the report.
- **Fix:** a report refuses requests only while its node is in the peer list. Other callers are treated like nodes that were never listed.
- **Failed attempts:** none.
- **Cost:** none.
- **Tests:** `refquorum-cluster-simulation`, `sequences::seats::node_that_was_removed_with_a_foreign_disk_joins_with_an_empty_one`.
