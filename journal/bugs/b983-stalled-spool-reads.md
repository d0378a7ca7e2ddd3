# B983: stalled reads of spool files and clone snapshots are not detected

- **Status:** open.
- **Finder:** a review of the fix of B524.
- **Symptom:** While only these reads block, the node passes `/servingz`, and the push or clone waits. A stall that also reaches the log, the index or a data file is detected.
- **Cause:** `refquorum-git` reads these files, and does not know the storage that counts the reads.
- **Rejected option, not built:** A counter for the whole process would couple the nodes of a simulation, and of parallel tests.
- **Untried:** Passing the storage's counter to each spool file and snapshot.
- **Tests:** The expected failure `io_errors::tracks_the_reads_of_a_spool_file` in `refquorum-storage`. Snapshots have none.
