# B207: an export created and removed files through symbolic links

- **Finder:** an independent tester (a model).
- **Symptom:** If a link replaced `.locks/` during an export, the export created and removed its lock files in the link's target. Its cleanup removed files with a temporary name from any directory that the export directory linked to.
- **Cause:** The fix of [B190](b190-overlapping-exports.md) checked `.locks/` once, and then used its path. The cleanup tested for a directory with a call that follows links.
- **Fix:** The locks and the cleanup open each directory once with `O_NOFOLLOW`, and use only calls relative to that descriptor.
- **Cost:** If an owner's directory is a link, the temporary files of a killed export stay in it. Bundles are still written through such a link, which an operator may use for another volume.
- **Tests:** `backups::export_follows_no_link_that_replaces_its_locks_during_the_run`, `backups::export_removes_no_file_in_a_linked_directory`.
