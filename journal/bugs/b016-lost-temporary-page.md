# B16: a lost page of a temporary file corrupted a blob on all replicas

- **Finder:** an independent tester (a model).
- **Symptom:** a delta result above 16 MiB lost a page in `spool/`. All five replicas stored and served the wrong bytes, and repaired each other with them.
- **Cause:** the hash was computed while writing the file, and the CRC after reading it back. A repair checked no hash.
- **Fix:** `SpoolFile` keeps a CRC per 4 KiB block and verifies each read. It backs the uploaded pack, delta results, bases, instructions, the appendix and peer packs. A repair verifies the hash on both sides, and an object that is known to be damaged cannot be read.
- **Stored state:** the scrub finds such a blob, after which reads are refused. No node has the right bytes, so they must be pushed again.
- **Cost:** one more CRC per write and read of a temporary file, and 4 bytes of memory per 4 KiB. Not measured.
- **Test:** `temporary_files::refuses_a_pack_whose_spooled_delta_result_is_damaged`, `damaged_objects::neither_serves_nor_repairs_from_content_with_another_hash`.
