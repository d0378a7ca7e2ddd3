# B921: a secret stays in the export of a purged fork

- **Status:** fixed in the manual, with its remainder [B958](b958-secret-stays-in-earlier-export-of-purged-fork.md).
- **Finder:** an independent tester (a model).
- **Symptom:** After all steps of "Remove a leaked secret", the export of a fork that was purged earlier still had the secret, and a restore served it.
- **Cause:** An erasure names no purged fork, and no command lists former names. Step 5 covered only the names that the operator knew.
- **Fix:** Step 5 searches the manifests for the repository's id and origins, and repeats the search as a check.
- **Test:** `exported_relatives::secret_removal_covers_every_export_of_a_relative_and_keeps_the_other_repositories` follows the procedure, and takes the search command from the manual.
