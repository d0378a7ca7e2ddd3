# B1072: requests wait for a replica that can send but not receive

- **Status:** open, without an attempt. Release 0.7.0 has it too.
- **Finder:** an independent tester (a model), in a record of requests on eight nodes.
- **Symptom:** Reads, commits and landings through healthy nodes wait until the fault ends, or for 18 s. No answer was wrong.
- **Cause,** by the code: Any received data answers a probe of the transport, and `should_abandon_node` probes only once.
- **Leads that were not isolated:** Five landings got 504 over 2 s into such a fault. After one of 42 s, two reads at the healed node took over 40 s and got 503, in one of two runs.
- **Tests:** `tests/known_bugs/run B1072`.
