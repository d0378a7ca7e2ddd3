# B127: `init` upgraded the disk format of a member

- **Finder:** an independent tester (a model).
- **Symptom:** `init` printed "is unchanged", but the earlier release could no longer start on the directory.
- **Cause:** It opened the storage to read the membership state, and each open upgrades the format.
- **Fix:** It reads the format first, and leaves a directory of an earlier one unopened.
- **Failed attempts:** None.
- **Cost:** None.
- **Tests:** `refquorum-cluster`, `membership::founding::tests::init_does_not_upgrade_the_disk_format`.
