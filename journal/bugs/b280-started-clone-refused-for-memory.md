# B280: a started depth-1 clone was refused at once for objects outside a snapshot

- **Status:** fixed.
- **Finder:** not recorded; the [design of the clone snapshots](../clone-snapshot.md) listed it.
- **Symptom:** With an exhausted budget, a clone failed after its HTTP 200 while it read its commit, its tags, or a tree without a snapshot.
- **Cause:** A clone waited by repeating a step, and the per-object writer cannot repeat one, because it has sent a part of its output.
- **Fix:** Once a depth-1 clone streams, a charge that does not fit waits in the reservation, for memory or for the permit to exceed the budget. The keepalives come from the response body (B489).
- **Cost:** Waiting clones keep their memory for up to 30 s, and are then refused like any other (B488). The expected failure kept the budget exhausted and the permit taken for ever, which no bounded wait can pass, so the first clone of the test now ends after 3 s.
- **Tests:** `refquorum-git`, `snapshot::completes_a_started_clone_that_falls_back_to_the_per_object_path`.
