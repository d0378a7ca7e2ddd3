# B1072: requests waited for a replica that can send but not receive

- **Status:** fixed for proxied requests and landings; B1290 and B1291 remain. Release 0.7.0 has it too.
- **Finder:** an independent tester (a model), in a record of requests on eight nodes.
- **Symptom:** Reads, commits and landings through healthy nodes waited until the fault ended, or for 18 s. No answer was wrong.
- **Cause:** Any received data answers a probe of the transport, and `should_abandon_node` probed only once.
- **Fix:** After an answered probe, it waits for `IsolatedPeers`: consecutive heartbeats over 1 s in which the replica reports that it receives from neither this node nor a majority. The probe and the formats are unchanged.
- **Why not a probe that needs an echo:** A queue or a busy peer delays an echo. The replica's own failure detector is reset by any byte, and a pause does not advance it. With real nodes for 12 s each, the rule abandoned no request to a replica that was stopped for 90 of every 100 ms, or that received only every 0.8 s.
- **Cost:** A request that is in progress at the start of the fault waits about 2 s. A proxied request that outlasts its probe wakes four times per second.
- **Without a majority:** A request that had waited out a fault of 4 s and then succeeded now gets 503 after about 2 s, or 504 if it is a landing or has a key, like the other requests during that fault.
- **Not covered:** B1290, B1291, and a second such replica in one request, which waits because of the limit on fatal requests.
- **Leads that were not isolated:** Five landings got 504 over 2 s into such a fault. After one of 42 s, two reads at the healed node took over 40 s and got 503, in one of two runs.
- **Tests:** `sequences::proxying::abandons_a_replica_that_receives_nothing_but_not_a_busy_one_or_one_behind_a_slow_link`.
