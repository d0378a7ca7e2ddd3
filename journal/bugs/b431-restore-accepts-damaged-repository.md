# B431: a restore reported `unchanged` for an unreadable repository

- **Finder:** an independent tester (a model).
- **Symptom:** A blob was damaged on all replicas. `restore --overwrite` exited with 0, and every clone failed.
- **Cause:** It compared only refs and settings, and uploads nothing that existing refs reach.
- **Fix:** A restore into a repository with refs ends with an audit of their objects. A finding fails it, with the remedy.
- **Rejected options, none measured:** An automatic deletion and recreation would end the history and the tokens, possibly for damage on one replica.
- **Cost:** Such a restore needs an admin token, and one replica reads all reachable objects.
- **Tests:** `backups::restore_fails_for_an_existing_repository_that_no_replica_can_read`.
