# B762: a failed export hides the backup of a renamed repository

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A repository is renamed, and another takes its name. The next export writes the new one, and fails for the renamed one. A restore omitted that, and `prune-exports --keep 0s` deleted its only backup.
- **Cause:** A generation superseded one of another id without a check that this id has an export under its new name.
- **Fix:** Before that, the export adds a tombstone with the new name to the old generation. A restore then uses the generation under that name, and a pruning keeps it, until an export finds a later one or the deletion. An export with a failure also adds the tombstones that release 0.7.0 has not written.
- **Rejected option:** Deferring the repository that took the name. Two swapped names would wait for each other, and one repository that always fails would stop the backups of another.
- **Cost:** One listing of the whole cluster in a run that finds a name without its repository. The generation of a repository that has moved to an owner outside the directory stays until that repository is deleted.
- **Tests:** `former_names::failed_export_hides_no_backup_of_a_renamed_repository`, `killed_export_hides_no_backup_of_a_renamed_repository`, `failed_export_hides_no_backup_of_two_swapped_repositories` and `restore_fails_if_two_generations_need_one_name`.
