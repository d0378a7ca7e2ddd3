# B211: a restore combined the settings of one export with the refs of the next

- **Finder:** an independent tester (a model).
- **Symptom:** A scheduled export replaced the files during a restore into another cluster. The restore exited with 0, and its default branch was not among its refs.
- **Cause:** The restore verified the bundle's checksum, and Git later opened the bundle's path again.
- **Fix:** The restore opens the bundle before it verifies it. After the clone, and before its first change, the path must still have that inode.
- **Not chosen:** The export's lock, because the directory may be read-only. Comparing the metadata, which two exports can change and change back. A copy of each bundle, for its space.
- **Cost:** Such a repository fails, and the operator repeats the restore.
- **Test:** `backups::restore_fails_without_a_change_if_an_export_replaces_its_bundle`.
