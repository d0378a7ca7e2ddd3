# B465: `cluster can-stop` permitted a stop that ended all service

- **Finder:** an independent tester (a model).
- **Symptom:** With the disk of west-1 stalled, or the link between west and far down, `can-stop east-1 east-2` exited with 0. After that shutdown, every request failed.
- **Cause:** The check asked only whether each voter answered the called node. Stalls, free space, incomplete replicas and each peer's links were in the heartbeats, but had separate tests. A shutdown was in none.
- **Fix:** `find_health_problem` in `cluster_view/health.rs` judges any node by all of them, and heartbeats announce a shutdown. A group keeps its majority if a healthy voter has links in both directions to two others. The response names the `causes`.
- **Rejected options:** Requiring all links between the three voters would refuse a cluster that serves through a relay.
- **Cost:** A node in its reserve, or with one incomplete replica, counts in no group. A node of 0.7.0 does not announce its shutdown.
- **Tests:** `node_health::stop_check_*`. Only the unit test `node_without_space_is_unhealthy_but_serves` covers the reserve and an incomplete replica.
