# B958: a secret stays in release 0.7.0's export of a purged fork

- **Status:** open. It is a remainder of [B921](b921-secret-stays-in-export-of-purged-fork.md).
- **Finder:** an independent tester (a model).
- **Symptom:** Neither an erasure nor the search in "Remove a leaked secret" names a purged fork that only release 0.7.0 has exported. A restore serves the secret again.
- **Cause:** That manifest has no `origin_id`. The manual tells the operator to treat such names too, but nothing lists them.
- **Option, not built:** An erasure could return the ids of the purged relatives, for the search.
- **Test:** The expected failure is `backups_0_8/secret_stays_in_earlier_export_of_purged_fork`.
