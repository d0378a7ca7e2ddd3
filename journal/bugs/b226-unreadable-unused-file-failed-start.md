# B226: `EIO` for one unused data or spool file failed every start

- **Finder:** an independent tester (a model), as the rest of B217.
- **Symptom:** after the repair of the objects of a data file with an unreadable inode, each start exited with `Input/output error`. A leftover spool file had the same effect.
- **Cause:** a start deletes the unused files, and tolerated only `EBADMSG` and `EUCLEAN` there.
- **Fix:** after `EIO` it logs the path and records the failure. An erasure repeats the deletion, or fails. The number of a leftover data file is not
  allocated again, because that repetition would delete the new file.
- **Rejected:** treating `EIO` like a corrupt inode in every deletion. After a transient error, an erasure would succeed beside the file, as in B181.
- **Cost:** none. Erasures fail until the file can be deleted.
- **Test:** `io_errors::opens_a_storage_with_an_unreadable_unused_file_and_erases_it_later`.
