# B163: a file with a damaged inode was never repaired

- **Finder:** an independent tester (a model).
- **Symptom:** after one flipped bit in an inode on ext4, every clone through the node failed, and no corruption was counted. In a log segment, it failed every start.
- **Cause:** only EIO and ENOENT counted as the loss of a file, but not EBADMSG and EUCLEAN.
- **Fix:** both count as loss, at a start as damage of the storage. A removal leaves such a file and logs it.
- **Cost:** the file, or the `damaged-TIME` directory that contains it, stays until `fsck`. That directory makes erasures fail meanwhile.
- **Test:** `io_errors::takes_an_error_of_damaged_file_system_metadata_for_damage`.
