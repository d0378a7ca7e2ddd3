# B436: nothing found an object that was absent behind a ref

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Release 0.2.0 had removed a blob from four replicas. After the upgrade, `repo verify` printed `consistent`, and the loss of the fifth disk lost the blob.
- **Cause:** The scrub follows no link, and the audit looked up no blob.
- **Fix:** The audit looks up each blob, and its new version makes each node repeat it once. It copies an absent object from a peer, and checks the hash. If no peer has it, the ref is a finding, and the node keeps asking.
- **Rejected options, none measured:** A traversal in each pass of the scrub would cost every node a lookup per link each week, for a state that no current release produces.
- **Cost:** One traversal of each repository per node after the upgrade, and one more per absent object of a ref.
- **Tests:** `refquorum-cluster`, `repository::audit::tests::restores_a_blob_that_is_absent_behind_a_ref`.

## Values of the ref history

- **Finder:** an independent tester (a model), against the first fix.
- **Symptom:** A forced push had replaced the value that lacked the blob. After the upgrade and the loss of the fifth disk, `repo verify` printed `consistent`, an admin's restore of the value got 200, and four nodes could not be cloned.
- **Fix:** The audit also traverses each history entry whose value the replica has, and copies its absent objects. If no peer has one, `repo verify` reports the former value, and an update is rejected if a new value reaches an absent object. Exports and restores ignore that finding.
- **Limit:** The rejection needs the finding on the coordinator.
- **Cost:** The audit also reads the commits and trees that only the history reaches. An update that does not merely continue its ref or the default branch with a small pack looks up one metadata key, and while such a finding exists, reads all commits and trees of its new values.
- **Tests:** `repository::audit::tests::restores_a_blob_that_is_absent_behind_a_former_value` and `reports_and_rejects_a_former_value_whose_blob_no_replica_has`.
