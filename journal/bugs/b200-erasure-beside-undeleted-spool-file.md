# B200: an erasure succeeded beside a spool file whose deletion had failed

- **Finder:** a developer (a model), as the rest of B181.
- **Symptom:** after one failed `unlink` of a rejected or duplicate upload, an erasure got 200, and the file in `spool/` kept the secret until the node restarted.
- **Cause:** the `tempfile` crate ignores the error of the deletion on drop.
- **Fix:** every named temporary file that may contain objects is a `TemporaryFile`, which records a failed deletion. An erasure repeats it, or fails and names the file.
- **Rejected:** deleting each file of `spool/` on which nobody holds a lock. A reader can keep the descriptor, and so the lock, after the failed deletion.
- **Cost:** none.
- **Test:** `io_errors::erases_a_spool_file_whose_deletion_has_failed`.
