# B168: an unreadable `FORMAT` file failed every start

- **Finder:** a model, by reading the fix of B100. An independent tester (a model) found the corrupt inodes.
- **Symptom:** the node exited at each start, although the rest of its disk worked. A corrupt inode of `FORMAT` or of a subdirectory did the same.
- **Cause:** a readable `FORMAT` was the only evidence that tells a bad sector from an outage. An entry with a corrupt inode can be neither moved nor replaced.
- **Fix:** a log segment is the evidence for `FORMAT`. If the quarantine has to leave an entry, the new storage is created in `relocated/`. A subdirectory that
  it has left counts as damaged data: erasures fail until `fsck` lets the node delete it. Both ran on ext4 with one flipped bit in the inode.
- **Cost:** like a `FORMAT` that fails its checksum, an unreadable one of a later release is taken for damage, if `log/` exists.
- **Tests:** `io_errors::takes_an_unreadable_log_or_index_for_damage`, `io_errors::creates_a_new_storage_beside_an_entry_whose_damaged_inode_cannot_move`.
