# B436: nothing found an object that was absent behind a ref

- **Finder:** an independent tester (a model).
- **Symptom:** Release 0.2.0 had removed a blob from four replicas. After the upgrade, `repo verify` printed `consistent`, and the loss of the fifth disk lost the blob.
- **Cause:** The scrub follows no link, and the audit looked up no blob.
- **Fix:** The audit looks up each blob, and its new version makes each node repeat it once. It copies an absent object from a peer, and checks the hash. If no peer has it, the ref is a finding, and the node keeps asking.
- **Rejected options, none measured:** A traversal in each pass of the scrub would cost every node a lookup per link each week, for a state that no current release produces.
- **Cost:** One traversal of each repository per node after the upgrade, and one more per absent object of a ref. Values that only the ref history retains are not audited.
- **Tests:** `refquorum-cluster`, `repository::audit::tests::restores_a_blob_that_is_absent_behind_a_ref`.

## Still open

An independent tester (a model) lost a value that only the ref history retained, as in release 0.7.0 (P54, P3). Release 0.2.0 had removed its blob from four replicas, and a forced push replaced it.
After the upgrade and the loss of the fifth disk, `repo verify` printed `consistent`, an admin's restore of the value got 200, and four nodes could not be cloned.

Options, none measured:

- The audit also traverses the values of the history, and copies their absent objects. It must tell an absent object from a value that the replica never fetched or has just collected, and its findings need a form for a value without a ref.
- An update to a value that no current ref reaches checks the closure of that value. This refuses the restore and leaves other pushes as cheap as now, but saves no blob.
