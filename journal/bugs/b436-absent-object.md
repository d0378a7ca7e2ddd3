# B436: nothing found an object that was absent behind a ref

- **Finder:** an independent tester (a model).
- **Symptom:** Release 0.2.0 had removed a blob from four replicas. After the upgrade, `repo verify` printed `consistent`, and the loss of the fifth disk lost the blob.
- **Cause:** The scrub follows no link, and the audit looked up no blob.
- **Fix:** The audit looks up each blob, and its new version makes each node repeat it once. It copies an absent object from a peer, and checks the hash. If no peer has it, the ref is a finding, and the node keeps asking.
- **Rejected options, none measured:** A traversal in each pass of the scrub would cost every node a lookup per link each week, for a state that no current release produces.
- **Cost:** One traversal of each repository per node after the upgrade, and one more per absent object of a ref. Values that only the ref history retains are not audited.
- **Tests:** `refquorum-cluster`, `repository::audit::tests::restores_a_blob_that_is_absent_behind_a_ref`.
