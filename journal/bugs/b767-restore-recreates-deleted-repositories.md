# B767: a restore recreates deleted repositories

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A restore of a directory exited with 0, and had the deleted and purged repositories, and a renamed one under both names.
- **Cause:** An export recorded nothing for a name that had lost its repository.
- **Fix:** An export adds a dated tombstone to the last generation of such a name, which a restore obeys unless it names the repository or has `--include-deleted`. No tombstone is ever removed, so a copy that deletes no file stays correct: an undeleted repository gets a new generation.
- **Limit:** Only the cluster in which an export has seen the repository proves its deletion. Otherwise a scheduled export of a new, empty cluster would hide every backup before the restore. A recovery counts as another cluster ([B955](b955-export-after-recovery-hides-lost-repositories.md)). Release 0.7.0 recorded no cluster, so a repository that was deleted before the first export of 0.8.0 is still restored.
- **Failed attempt:** The first version also marked a name whose restore was unfinished, so that its repetition skipped the name.
- **Cost:** Each export and each shard reads the newest manifest of every selected name. An unchanged generation of an earlier release gets one small file.
- **Tests:** `former_names::restore_omits_the_names_that_the_last_export_has_found_deleted_or_renamed`, `export_of_another_cluster_records_no_deletion` and `export_records_the_deletion_of_an_unchanged_repository_from_an_earlier_release`.
