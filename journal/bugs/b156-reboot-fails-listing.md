# B156: the reboot of one node failed listings of repositories

- **Finder:** an independent tester (a model).
- **Symptom:** 503 for a few listings through healthy nodes while a rebooted node registered.
- **Cause:** a listing asked each node once, and needed three answers of one epoch. While a new map spreads, four voters can answer two and two.
- **Fix:** it asks again, for up to 1 s, while an answer has another epoch than the caller's map or that map changes.
- **Failed attempt:** a node omitted each group whose epoch changed during its scan. If three did, the caller saw no other epoch and refused. Such a node now scans again.
- **Cost:** a listing without a majority can be refused 1 s later during a change of the map.
- **Test:** `refquorum-cluster-simulation`, `sequences::seats::drain_leaves_no_outcome_of_a_catalog_write_unknown`, whose drain raises the epochs in the same way.
