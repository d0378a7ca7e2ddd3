# B67: a revoked token listed the replicas on a cut-off node

- **Finder:** an independent tester (a model).
- **Symptom:** 200 with node names and the digest of the refs.
- **Cause:** The route ignored the lack of a majority.
- **Fix:** A repository token needs a majority, like for any read. An admin token does not, as for the cluster status, because the route diagnoses a lost majority.
- **Cost:** A repository token gets 503 without a majority.
- **Test:** `token_validity::isolated_node_lists_no_replicas_for_a_revoked_token`.
