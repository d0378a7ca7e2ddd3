# B445: an excluded node deleted the only intact copy of an erased value's parent

- **Finder:** an independent tester (a model).
- **Symptom:** A clean branch pointed to the parent of an erased commit. That parent was damaged on both sources of a recovery. The excluded node omitted the erased value with its ancestors.
- **Cause:** The [record of an erasure](b254-excluded-bundles-and-erasure.md) implies that its replica has every object that the erasure kept. Damage and reversions break that.
- **Fix:** A source that loses values in a reversion forgets the record. A member confirms an erased value only if it can read all values of the repository, after it has repaired their objects from the reachable members.
- **Failed attempt:** Without that repair, one damaged object on the member put an erased value into the bundle, although three replicas had the object intact.
- **Rejected option:** Recording the remaining ancestors misses the blobs that a rewritten history shares with the erased one.
- **Cost:** In those cases the bundle has the erased value, which the log, the alert and each later erasure report. The member verifies the repository's objects once a value matches.
- **Tests:** `recovery::excluded_node_saves_the_parent_of_an_erased_value_that_no_source_can_read`. `erased_refs::tests::confirms_an_erased_value_after_the_repair_of_another_object`. Irreparable damage on an unreverted member has no test.
