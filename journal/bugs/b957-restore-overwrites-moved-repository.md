# B957: the restore of one owner's directory overwrites a repository of another

- **Status:** fixed. The fix of [B762](b762-failed-export-hides-renamed-repository.md) caused it, and no release had it.
- **Finder:** an independent tester (a model).
- **Symptom:** Each owner had its own export directory. A repository moved to another owner, and its name was reused. `repo restore DIR --overwrite` of the former owner's directory then reset the moved repository to its state before the move.
- **Cause:** No export in that directory ever supersedes the generation, and a restore without a selector covers every owner.
- **Fix:** If the directory has no export of the new owner, and the repository or a restoration of it exists, the restore reports `absent`.
- **Limit:** If the repository is absent, the restore creates it, because the generation may be its only backup. The restore of the new owner's directory may then fail until it has `--overwrite`. Naming the owner avoids that.
- **Test:** `former_names::restore_does_not_overwrite_a_repository_that_has_moved_to_an_owner_without_exports`.
