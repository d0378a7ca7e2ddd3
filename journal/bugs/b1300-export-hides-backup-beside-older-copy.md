# B1300: an export hides a backup if an older generation is restored too

- **Status:** open, without an attempt. It is a remainder of B1260, and release 0.7.0 always has the loss.
- **Finder:** an independent tester (a model).
- **Symptom:** Two generations are restored into a new cluster and renamed, and an unrelated repository takes the name. If only that owner is exported, a pruning deletes the newer generation, in 12 and 14 of 20 cases.
- **Cause:** `list_restored_ids` keeps one repository per exported id, whichever generation it is restored from, so the order of a hash map can select the older one.
- **Test:** `tests/known_bugs/run B1300`.
