# B1241: the export of a relative hides the backup of a renamed repository

- **Status:** fixed.
- **Finder:** an independent tester (a model), by reading the code.
- **Symptom:** A renamed repository has no later export, and is not restored into a new cluster. A fork with the same origin gets its new name there, and is exported. A restore then omitted the renamed one.
- **Cause:** The export took each repository with the same origin for the restored one.
- **Fix:** It compares the `restored_id_hash` of [B1110](b1110-export-hides-backup-of-restored-and-renamed-repository.md), also where a restore under the former name undoes a rename.
- **Test:** `former_names::export_of_a_fork_under_the_new_name_hides_no_backup_of_its_source`.
