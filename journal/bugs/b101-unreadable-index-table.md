# B101: an unreadable or truncated index table caused a crash loop

- **Finder:** an independent tester (a model).
- **Symptom:** every scrub pass ended, and every compaction or start exited.
- **Cause:** any index error with an errno counted as transient, including EIO and the EINVAL of a seek to a damaged offset.
- **Fix:** a repeated EINVAL is damage. EIO is damage only if the file stays unreadable for 8 s while `FORMAT` can be read from the device, and a start checks that again.
- **Failed attempt:** one immediate repetition took an outage of 2 s for damage, and discarded intact nodes (`io_errors::takes_no_outage_of_the_disk_for_damage`).
- **Cost:** a request that needs the sector is refused until a scrub pass or a compaction has found it.
- **Test:** `io_errors::takes_an_unreadable_log_or_index_for_damage`.
