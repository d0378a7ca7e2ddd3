# B982: a node exited if it had no descriptor for a new log segment

- **Status:** fixed.
- **Finder:** a review of the fix of B476.
- **Symptom:** `EMFILE` or `ENFILE` at the creation of a segment ended the process.
- **Cause:** Every error of the segment preparer was fatal, although a failed `open` has changed nothing.
- **Fix:** The preparer repeats these two opens every 10 ms. If the writer runs out of segments meanwhile, the node reports a stalled disk.
- **Limits:** The same errors remain fatal where a checkpoint or the indexer opens a file: [B1185](b1185-exit-without-descriptor-for-index.md).
- **Tests:** `io_errors::continues_the_log_after_a_lack_of_descriptors` in `refquorum-storage`.
