# B167 (K9): a slow download fails if its blob is moved and then packed (open)

- **Finder:** a model, by reading the code, and later with a script. The other case of K9, an erasure, was B46.
- **Symptom:** The download of a reachable file of 24 MiB ends after less than 1 MiB, in 2 of 2 runs. The client sees the truncation, and no data is lost.
- **Cause:** A reader keeps the location that it has looked up. A compaction deletes that file, and each later read finds the moved entry by its checksum.
  A packing then stores the blob as a delta and keeps the second file open, whose location the reader does not have. Fetches stream large entries in the same way.
- **Not tried:** The compaction could keep the old file open for earlier pins, as the packing does. An erasure would then have to wait for those readers too.
- **Test:** the expected failure `packing_aborts_download_of_moved_blob`.
