# B217: an unreadable `LOCK` or `relocated/` failed every start

- **Finder:** a developer (a model), as the rest of B168.
- **Symptom:** the node exited at each start, although the rest of its disk worked.
- **Cause:** both were opened before the code that classifies damage.
- **Fix:** the node locks the data directory itself, and `LOCK` only for older versions. It starts with all of its data if that file is unreadable. An unreadable `relocated/`
  is damage: the node rebuilds itself in `relocated-1/`, and erasures fail until `fsck` lets it delete the old directory.
- **Same mistake:** a corrupt inode of `UNREADABLE` or `FORMAT.new`, and `EIO` in the lookup of any entry, also failed every start. `EIO` is now damage if it lasts 8 s while the
  disk syncs and reads back a new file.
- **Cost:** none. Version 0.5.0 does not find a storage in `relocated-1/`.
- **Tests:** `io_errors::opens_and_locks_a_storage_whose_lock_file_has_a_damaged_inode`, `io_errors::replaces_a_relocated_storage_that_has_a_damaged_inode`,
  `io_errors::takes_no_failed_lookup_during_an_outage_for_damage`.
