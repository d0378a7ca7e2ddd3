# B447: a node that could not read its generation counter voted after a resumed snapshot

- **Finder:** an independent tester (a model).
- **Symptom:** With `/dev/vmclock0` present but not readable, as for the unit's user without a udev rule, the node logged one warning. After a resumed memory snapshot, a read returned the parent of an acknowledged commit.
- **Cause:** Every error of the default device counted as a machine without a counter.
- **Fix:** Only an absent device, or one whose flags say that it has no counter, lets the node start without it. Any other error ends the start, and names the new `deploy/60-refquorum.rules`.
- **Cost:** An upgraded node in such a machine does not start until the rule is installed. Neither the rule nor a real device was run.
- **Tests:** `refquorum-cluster`, `vm_generation::tests::starts_without_a_counter_only_if_the_machine_has_none`.
