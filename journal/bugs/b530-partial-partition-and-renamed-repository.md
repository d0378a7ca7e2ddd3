# B530: in a partial partition, no node served a renamed repository or fork

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** With the name's group cut off from the repository's, all nodes refused it, also one that reached both.
- **Cause:** The replica resolved the name again, and a proxied request uses no relay.
- **Fix:** While the nodes' connectivity differs, a proxied request carries the sender's catalog entry and its recovery epoch. A replica that reaches no majority of the name's group caches it, and its root validates it at each use.
- **Cost:** One header during a partial partition.
- **Tests:** `failover::relay_serves_a_renamed_repository_whose_groups_are_separated`.
