# B179: a node without a majority was reported as joining

- **Finder:** an independent tester (a model).
- **Symptom:** With three nodes down, `/readyz` said that the node did not vote in every seat, and `cluster status` showed `joining` beside `256/256`.
- **Cause:** Readiness also needs a reachable majority, which neither text nor the manual mentioned.
- **Fix:** The refusal names both causes, and the status shows `isolated` for a node that votes in all its seats.
- **Cost:** None.
- **Test:** `administration::status_shows_a_node_without_a_majority_as_isolated`.
