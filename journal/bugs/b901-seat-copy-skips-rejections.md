# B901: a seat copy skips the marks of rejected keys

- **Status:** fixed. It needed cluster version 8.
- **Finder:** an independent tester (a model).
- **Symptom:** A keyed ref transaction got 409. After three disks were replaced or restored, or three nodes drained, a delayed attempt committed.
- **Cause:** A seat copy imports only the repositories whose digests differ, and those covered registers and votes. A mark changes neither.
- **Fix:** The digest includes a hash of the keys of the marks. Their values have local times. A repository without marks keeps the digest that release 0.7.0 computes.
- **Cost:** The comparison reads the key of every mark. Replicas can have different marks, so a merge may import a repository whose registers are equal.
- **Tests:** The simulations `empty_disks_copy_the_rejection_in_a_repository_without_registers` and `restored_disks_copy_the_rejection_in_a_repository_with_equal_registers`.
- **Other rows, from the code:** History entries, archived receipts and horizons, register ages and events are recorded with a change of a register. Erasure candidates and unattributed writes are local, and never copied. The corrections of a history after a divergence follow their register's change, so a disk whose image lies between the two does not copy them. Their delivery is already not guaranteed.
