# B427: the backup drill wrote to the cluster of `REFQUORUM_URL`

- **Finder:** an independent tester (a model).
- **Symptom:** The drill created its repositories in production. `measure_backups.sh` would have overwritten and deleted some.
- **Cause:** The scripts relied on the default `.refquorum`, which the variable overrides.
- **Fix:** Both unset all `REFQUORUM_*` and `GIT_*` variables, and ignore Git configuration and proxies. The Python scripts read only the directory of a local cluster.
- **Rejected options, none measured:** `--dir` on each command is easily forgotten, and leaves `REFQUORUM_CA_FILE` and `GIT_DIR`.
- **Cost:** None.
- **Tests:** `backups::backup_scripts_pass_on_no_connection_of_their_caller`.
