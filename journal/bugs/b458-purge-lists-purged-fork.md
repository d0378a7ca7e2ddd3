# B458: a purge listed a fork that it had purged

- **Finder:** an independent tester (a model).
- **Symptom:** The purge of a name that a source and its fork had both had listed that name as a deleted fork.
- **Cause:** The search for forks did not exclude the repositories of the same purge.
- **Fix:** It does.
- **Test:** `forks::erasure_names_restored_relatives_and_prints_commands_that_keep_live_repositories`.
