# B18: a write error discarded a node

- **Finder:** an independent tester (a model).
- **Symptom:** one ENOSPC on the temporary file of `index/current` wrote `DAMAGED`. On three nodes, an acknowledged commit was lost.
- **Cause:** every index error without an errno counted as damage, and `tempfile` drops the errno.
- **Fix:** `storage/src/error.rs` has the one rule: a write error is never damage, and a read error only if it repeats. After a failed compaction, which does both, the tables are verified.
- **Stored state:** a `DAMAGED` marker that this bug has written is still obeyed.
- **Cost:** a failed compaction reads all tables before the process exits.
- **Test:** `io_errors::keeps_the_data_after_a_failed_write_of_the_index`, `io_errors::takes_no_single_failed_read_for_damage`.
