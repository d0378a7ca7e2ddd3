# B163: a file with a damaged inode was never repaired

- **Finder:** an independent tester (a model).
- **Symptom:** after one flipped bit in an inode on ext4, every clone through the node failed, and no corruption was counted. In a log segment, it failed every start.
- **Cause:** only EIO and ENOENT counted as the loss of a file, but not EBADMSG and EUCLEAN.
- **Fix:** both count as loss, at a start as damage of the storage. A removal leaves such a file and logs it.
- **Failed attempt:** an erasure ignored the leftover file, whose bytes `fsck` restores, as an independent tester (a model) showed. It now fails and names the file.
  The test is `io_errors::fails_an_erasure_while_an_unused_file_has_a_damaged_inode`.
- **Cost:** the file, or the `damaged-TIME` directory that contains it, stays until `fsck`. Erasures fail meanwhile.
- **Test:** `io_errors::takes_an_error_of_damaged_file_system_metadata_for_damage`.
