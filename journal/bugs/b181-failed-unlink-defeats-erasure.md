# B181: an erasure succeeded beside a file whose deletion had failed

- **Finder:** an independent tester (a model).
- **Symptom:** after one failed `unlink`, the repeated erasure got 200, and the data file kept the secret until the node restarted.
- **Cause:** the record that removes a file precedes its deletion, so no table named it. The file of an insertion or compaction whose index lookup failed had no record either.
- **Fix:** the node remembers each failed deletion, and an erasure repeats it or fails. A failed lookup records its bytes as dead.
- **Cost:** none.
- **Tests:** `io_errors::erases_a_file_whose_deletion_has_failed`, `io_errors::erases_the_file_of_an_insertion_whose_lookup_has_failed`.
