# B922: the removal of a secret deletes the backups of an unrelated repository

- **Status:** fixed in the manual.
- **Finder:** an independent tester (a model).
- **Symptom:** Step 5 of "Remove a leaked secret" deleted every backup of a repository that had reused the name of a purged or renamed one.
- **Cause:** All repositories of a name share one directory, which the step deleted.
- **Fix:** A name that is in use gets an export and a pruning instead. A regular export comes first, because the directory may have the only backup of a renamed repository.
- **Cost:** The unrelated repository loses its earlier chains, and an unrelated deleted repository of the name its backups. The step says so.
- **Test:** `exported_relatives::secret_removal_covers_every_export_of_a_relative_and_keeps_the_other_repositories`.
