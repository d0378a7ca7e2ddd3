# B167 (K9): a slow download failed if its blob was moved and then packed

- **Finder:** a model, by reading the code, and later with a script. The other case of K9, an erasure, was B46.
- **Symptom:** the download of a reachable file of 24 MiB ended after less than 1 MiB.
- **Cause:** a reader keeps the location that it has looked up. A compaction deleted that file, and each later read found the moved entry by its checksum.
  A packing then stored the blob as a delta and kept the second file open, whose location the reader did not have.
- **Fix:** the packing records the last location of each entry of 8 KiB or more, until the older pins are dropped.
- **Rejected:** keeping the first file open. An erasure would have to wait for the readers of every repository in that file.
- **Cost:** one lookup and about 130 bytes per such entry, while a request is in progress.
- **Test:** `packs::keeps_a_young_entry_readable_for_a_pin_after_it_is_moved_and_then_reencoded`.
