# B224: one failed open of `LOCK` ignored the lock of an older release

- **Finder:** an independent tester (a model), by reading. No release has this bug.
- **Symptom:** after one `EIO` from the open of `LOCK`, the storage opened although that file was locked. Releases up to 0.5.0 hold no other lock. Two processes of this version still excluded each other by the lock of the directory.
- **Cause:** the start took any such error for an unreadable inode, and continued without the file.
- **Fix:** it continues only if `stat` of the file fails too. While a process has the file open, the kernel caches its inode.
- **Cost:** a transient error fails that start, as in 0.5.0.
- **Test:** `io_errors::opens_no_locked_storage_after_one_failed_open_of_its_lock_file`.
