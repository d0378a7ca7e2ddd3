# B52: a truncated bundle stayed `unchanged`

- **Finder:** an independent tester (a model).
- **Symptom:** every export reported `unchanged`, and the restore failed.
- **Cause:** the export compared only the bundle's header.
- **Fix:** the metadata has an XXH3 checksum of the bundle, which the export and the restore verify.
- **Rejected:** comparing only the size, which misses a changed byte.
- **Cost:** each export reads every stored bundle once. The first export over older files writes every repository again.
- **Test:** `backups::writes_a_damaged_bundle_again`.
