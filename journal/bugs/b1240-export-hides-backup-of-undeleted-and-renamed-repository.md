# B1240: an export hides the backup of an undeleted and renamed repository

- **Status:** fixed. It was a remainder of [B762](b762-failed-export-hides-renamed-repository.md).
- **Finder:** an independent tester (a model), by reading the code.
- **Symptom:** An export records a deletion. The repository is undeleted and renamed, another takes its name, and only that is exported. A pruning deleted the only generation of the renamed one, and a restore omitted it.
- **Cause:** An obsolete tombstone was final.
- **Fix:** A tombstone tells a deletion from an export under another name. Before an export supersedes the generation of a deleted repository, it looks for that in the listing. If it exists, the tombstone gets its name, and keeps the period of the deletion for `--at`.
- **Limit:** The period ends at that export, so until then a restore needs `--include-deleted`.
- **Cost:** One listing of the cluster in a run that finds the name of a deleted repository reused.
- **Test:** `former_names::export_hides_no_backup_of_an_undeleted_and_renamed_repository`.
