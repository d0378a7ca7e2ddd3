# B23: a short write made the scrub discard a node

- **Finder:** an independent tester (a model).
- **Symptom:** the next scrub reported an intact index table as damaged.
- **Cause:** lsm-tree hashes the whole buffer before a partial write, so the recorded checksum of the file covers the remainder twice.
- **Fix:** a table that fails that checksum is damaged only if it also fails the checksums of its blocks and of its table of contents, or one of its two constant fields.
- **Cost:** the scrub reads such a table twice. `sfa`, which lsm-tree already uses, is a direct dependency.
- **Test:** `io_errors::takes_no_short_write_of_the_index_for_damage`. The unchanged `damage::detects_flipped_bytes_in_the_index` covers the other direction.
