# B157: Git's configuration still changed an export

- **Finder:** an independent tester (a model).
- **Symptom:** `url.MIRROR.insteadOf` replaced a backup by the refs of a mirror, with exit status 0. `transfer.fsckObjects` failed the export of objects that the cluster accepts.
- **Cause:** The clone from the cluster read the operator's configuration, and every command inherited the settings in the environment.
- **Fix:** Commands on the cluster, on an export and in a temporary clone read neither. No clone checks objects.
- **Failed attempt:** The first fix also dropped the operator's `safe.directory`, which a work directory with mapped owners needs. An independent reviewer (a model)
  found that (`exports_with_a_foreign_work_directory_and_from_a_restrictive_repository`).
- **Cost:** An export no longer takes TLS settings from Git's configuration. It uses `--ca-file`, as the API requests do.
- **Test:** `backups::git_configuration_neither_redirects_nor_fails_a_backup`.
