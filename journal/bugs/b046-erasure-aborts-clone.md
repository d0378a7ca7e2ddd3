# B46: an erasure aborted a clone of reachable objects

Found by an independent tester (a model).

- **Symptom.** A slow clone ended with a false report of a damaged pack when `repo gc --retention 0s` ran.
- **Cause.** The erasure closed every replaced file that was kept open for older readers.
- **Fix.** It closes none. It waits for the readers of those that may have a removed object.
- **Cost.** An erasure can wait up to 5 minutes for a clone, and then answers 504.
- **Test.** `keeps_a_replaced_file_readable_and_waits_only_if_it_has_a_removed_object` in `crates/storage`.
