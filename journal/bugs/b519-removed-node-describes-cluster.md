# B519: `cluster remove` never returned if its first URL was the removed node

- **Finder:** an independent tester (a model).
- **Symptom:** The command waited for ever although the cluster had settled.
- **Cause:** The removed node answered `GET /cluster` with 200 and unreachable peers, so the command tried no other URL.
- **Fix:** A node that its own map does not list answers 503 to the status, the routing table and `can-stop`. If no other URL answers, that refusal ends `cluster remove` with status 0; at first it ended it with status 1.
- **Cost:** A new node refuses them too until it has registered.
- **Tests:** `node_health::removed_node_refuses_to_describe_the_cluster` and `removal_through_the_removed_node_succeeds`.
