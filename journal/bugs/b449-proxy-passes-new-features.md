# B449: an upgraded node proxied new features to a replica of 0.6.0

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** During a rolling upgrade, a keyed write committed twice, a landing by a push got `ok` without an effect, and the new routes got 404.
- **Cause:** Only the executing node checked the cluster version, and release 0.6.0 ignores the header and the push options.
- **Fix:** Until a node is prepared for version 7, it answers `upgrade_required` instead of proxying a keyed write, a landing or an event feed. The reads that 0.6.0 lacks go only to upgraded replicas, and get that answer if there is none.
- **Cost:** A node that was dead during the upgrade gives that answer until it has adopted the map.
- **Tests:** `rolling_upgrade::proxies_no_new_feature_to_a_replica_that_lacks_it`, with release 0.6.0.
