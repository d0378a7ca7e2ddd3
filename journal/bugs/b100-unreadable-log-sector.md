# B100: an unreadable log sector failed every start

- **Finder:** an independent tester (a model).
- **Symptom:** each start exited with EIO.
- **Cause:** EIO was damage only in data files.
- **Fix:** a segment that stays unreadable on a working disk is damage, by the rule of B101, so the node rebuilds under a new storage id.
- **Cost:** the node is rebuilt even if the sector held no record, which it cannot prove.
- **Test:** `io_errors::takes_an_unreadable_log_or_index_for_damage`.
