# B527: a lagging replica refused the requests for renamed repositories and forks

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Reads through a healthy node got "this replica is catching up".
- **Cause:** They reach their first replica after a node of the name's group, and a replica did not proxy after two hops.
- **Fix:** A lagging or damaged replica proxies while the request has a hop left. If a relay has used that hop, the sender continues after the refusal (B525).
- **Rejected:** A separate count of the hops between replicas would need another header for the same result.
- **Cost:** If all replicas lag, a request takes one more hop.
- **Tests:** `repository::update::lag_tests::lagging_replica_proxies_a_read_after_two_hops`.
