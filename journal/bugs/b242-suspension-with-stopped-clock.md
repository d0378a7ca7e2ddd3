# B242: a change directly after a suspension of all nodes can be dated early (open)

- **Finder:** an independent tester (a model), as the rest of [B240](b240-suspension-of-all-nodes.md). Version 0.5.0 fails too.
- **Symptom:** all nodes were suspended for 20 s, and the coordinator's time of day stopped too. With a retention of 15 s, a collection then removed a value 0.7 s after its replacement.
- **Cause:** the coordinator sees no jump. Its peers do, but sent their outdated time until their next measurement, for up to 5 s.
- **Partial fix:** a node starts a measurement within 50 ms of a jump. See `sequences::clocks::suspended_peers_correct_a_coordinator_whose_clock_has_stopped`.
- **Open:** an update is still dated early until two peers have measured. By the code, so is one that was in progress at the suspension, whatever its coordinator's clock shows.
- **Not built:** reporting the jump in a barrier reply, which changes the peer protocol.
- **Cost:** two clock reads every 50 ms.
- **Expected failure:** `known/suspension_of_all_nodes_dates_change_early`.
