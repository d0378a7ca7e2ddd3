# B965: after a recovery, an undeletion can misorder deletions from before cluster version 8

- **Status:** open. It is the remainder of [B764](b764-undeletion-order-after-recovery.md). No fix was attempted.
- **Finder:** the author of that fix. An independent tester (a model) reproduced it.
- **Symptom:** Release 0.7.0 deletes four repositories under one name. After the upgrade, a recovery loses the first and the third. `repo undelete` restored the second instead of the fourth for 6 of 16 names.
- **Cause:** Neither root has a `deletion_position`, so `find_insertion_index` guesses their order.
- **Workaround:** Rename the restored repository, and undelete again.
- **Script:** `operator_0_8/undeletion_selects_older_repository_of_version_7`.
