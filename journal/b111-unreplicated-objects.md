# B111: an update to objects that only its coordinator had got 504

- **Finder:** an independent tester (a model).
- **Symptom:** 504 without a fault, and every listing was refused until the peers had fetched the objects.
- **Cause:** Objects were copied before the proposal only if the same request had brought them in a large pack.
- **Fix:** An update without an attachment copies its new values to a majority first, except those that a ref evidently has. A peer that has them answers without waiting for a fetch permit. **Still open:** a small pack on top of such objects is proposed at once, because asking first would add a round trip to every push.
- **Cost:** One round trip for a ref transaction or an empty push whose target is not the default branch's commit.
- **Test:** `push::objects::tests::proposes_a_stored_commit_only_once_a_majority_has_it`.
