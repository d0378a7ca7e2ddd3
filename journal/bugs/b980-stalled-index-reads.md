# B980: stalled reads of the index were not detected

- **Status:** fixed.
- **Finder:** a review of the fix of B524.
- **Symptom:** While only the reads of index tables blocked, a node passed `/servingz`, and its peers kept waiting for it.
- **Cause:** Only the reads of data files were counted.
- **Fix:** Each lookup and each step of a scan counts in the same two generations.
- **Cost:** Two uncontended atomic operations per lookup and per scanned key, not measured. A thread that gets no core for 3 s within one counts as a stall.
- **Tests:** `io_errors::tracks_the_lookups_and_scans_of_the_index` in `refquorum-storage`.
