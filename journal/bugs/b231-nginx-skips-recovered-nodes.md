# B231: nginx refused concurrent requests although every node was serving

- **Finder:** an independent tester (a model), who also proposed the fix. Version 0.5.0 fails too.
- **Symptom:** One request reached nginx during a full stop. 10 s after all nodes were ready, 12 of 16 concurrent requests got 503 with `no node behind the load balancer is serving`.
- **Cause:** nginx skips a server that has failed. After `fail_timeout` one request checks it, and the others still skip it until that check has succeeded.
- **Fix:** If only skipped nodes remain, or the last connection has failed, `deploy/nginx.conf` checks the nodes through a second upstream that records no failures. Only the check is repeated, never the client's request.
- **Failed attempts:** None. `max_fails=0` in the first upstream was not tried, because every second request would wait 1 s for a paused node.
- **Cost:** With three or four nodes paused, a refusal took 4.1 to 7.1 s, and at most 3.1 s before. With all nodes stopped it took 0.1 s. With one or two paused, the times of commits were within 0.1 s of those before.
  Each second check opens new TLS connections, and the file lists each node once more.
- **Test:** `load_balancing::nginx_checks_previously_failed_nodes_before_a_refusal`.
