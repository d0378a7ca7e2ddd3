# B952: a recovery could lose the origin of a restored repository

- **Status:** fixed.
- **Finder:** a review of the code.
- **Symptom:** If the survivors had the finished restore but not its register `fork-sources`, no erasure named the repository.
- **Cause:** That register had a transaction of its own, and replicas apply the transactions of different names in any order.
- **Fix:** The write of the root that records the checkpoint, and clears `transfer_state`, includes that register. A survivor thus has the origin, or a repository that is still `restoring`, whose repeated restore adds it.
- **Limit:** A restore that sets no mark, because the repository has its refs or may not get a setting, can lose its origin like any other update that a recovery lacks.
- **Cost:** One more read per checkpoint.
- **Test:** `refquorum-cluster`, `last_transaction_of_a_restore_includes_its_origin`. No test runs the recovery itself.
