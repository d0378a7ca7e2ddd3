# B956: a second restore duplicates a renamed repository

- **Status:** fixed. The fix of [B762](b762-failed-export-hides-renamed-repository.md) caused it, and no release had it.
- **Finder:** an independent tester (a model).
- **Symptom:** A renamed repository without a later export was restored into a new cluster under its former name, and exported. Every later restore also created an outdated copy under the new name, and no pruning deleted that generation.
- **Cause:** The tombstone kept its `new_name` when the restored repository superseded the generation, and the new cluster never has the old id.
- **Fix:** The export removes `new_name` first, if the old id is absent and the repository has the generation's origin.
- **Limit:** A restore below cluster version 8 gives no origin, so that generation stays until the operator deletes its `tombstone.json`.
- **Test:** `former_names::export_after_a_restore_under_the_former_name_ends_the_rename`.
