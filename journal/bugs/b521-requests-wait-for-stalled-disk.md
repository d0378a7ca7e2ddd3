# B521: a stalled disk blocked erasures and large purges, and delayed revocations and events

- **Finder:** an independent tester (a model).
- **Symptom:** Beside one stalled node, a purge got no answer, each revocation took 32 s, and each page of events 10 s.
- **Cause:** These calls ended only if their node became unresponsive, and a stalled node still sends heartbeats.
- **Fix:** `call_nodes`, erasures and the request to the sequencer end by `wait_until_unavailable`, which includes a stall. A stalled node is not selected as the sequencer. The requests for a ticket's grants end in the same way; they had delayed each redemption by 10 s.
- **Cost:** An erasure gets 504 if any log stalls for 3 s during it. A call that needs a stalled replica for its majority is refused instead of waiting.
- **Tests:** `node_health::erasure_and_revocation_do_not_wait_for_a_stalled_disk`, `ticket_redemption_does_not_wait_for_a_stalled_disk` and `large_purge_does_not_wait_for_a_stalled_disk`. Events use `call_nodes` as the purge does, and have no test of their own.
