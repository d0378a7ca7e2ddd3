# B519: `cluster remove` never returned if its first URL was the removed node

- **Finder:** an independent tester (a model).
- **Symptom:** The command waited for ever although the cluster had settled.
- **Cause:** The removed node answered `GET /cluster` with 200 and unreachable peers, so the command tried no other URL.
- **Fix:** A node that its own map does not list answers 503 to the status, the routing table and `can-stop`.
- **Cost:** A new node refuses them too until it has registered.
- **Tests:** `node_health::removed_node_refuses_to_describe_the_cluster`.
