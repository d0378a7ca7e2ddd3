# B101: an unreadable or truncated index table caused a crash loop

- **Finder:** an independent tester (a model).
- **Symptom:** every scrub pass ended, and every compaction or start exited.
- **Cause:** any index error with an errno counted as transient, including EIO and the EINVAL of a seek to a damaged offset.
- **Fix:** the rule of B18: these errors are damage if a read repeats them.
- **Cost:** none.
- **Test:** `io_errors::takes_an_unreadable_log_or_index_for_damage`.
