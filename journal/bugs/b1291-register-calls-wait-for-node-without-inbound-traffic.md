# B1291: register calls wait for a replica that can send but not receive

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** Creations through a healthy node wait for 10 s in a fault of 12 s. In about one such fault of four, reads, pushes, commits and landings that reached a node without a seat 0.2 to 0.5 s after the fault's start waited until its end too. No answer was wrong.
- **Cause,** by the code: `call_coordinator` and `swap_registers` wait until the transport fails the call, which the replica's heartbeats prevent. Only proxied requests and landings use `should_abandon_node`. The other requests probably wait in the `read_entry` with which `open_repository` learns the group in a partial partition; that was not isolated.
- **Tests:** `tests/known_bugs/run B1291`.
