# B1111: a restore duplicates a restored and renamed repository

- **Status:** fixed. It was a remainder of [B767](b767-restore-recreates-deleted-repositories.md). [B1243](b1243-export-misses-rename-after-restore-by-earlier-release.md) remains.
- **Finder:** an independent tester (a model), with random sequences of restores, renames and exports.
- **Symptom:** A repository that was renamed between its restore and the next export was restored under both names, after any number of exports.
- **Cause:** That of [B1110](b1110-export-hides-backup-of-restored-and-renamed-repository.md).
- **Fix:** A generation of another cluster becomes obsolete once this cluster has a later export with its `restored_id_hash` and `restored_generation_hash` ([B1260](b1260-export-of-older-copy-hides-newest-backup.md)). A restore also omits a renamed generation if the new name has such an export.
- **Limit:** If each owner has its own run, the former owner needs one after the export under the new name.
- **Cost:** A run that selects a name whose repository only another cluster has had reads the newest manifest of every name in the directory.
- **Test:** `former_names::export_follows_the_rename_of_a_restored_repository_and_not_its_relatives`.
