# B17: a flipped bit in a spooled manifest stored a blob under a wrong oid

- **Finder:** an independent tester (a model).
- **Symptom:** four replicas lacked an acknowledged blob and never got it.
- **Cause:** `SpooledEntries` had no checksum, and the CRC of an entry does not cover its oid.
- **Fix:** that of B16. For stored state: when the scrub finds content under a wrong oid, the repair also stores it under its hash.
- **Not covered:** a replica that has already collected the misnamed entry does not notice the absent blob by itself.
- **Cost:** that of B16.
- **Test:** `temporary_files::sends_no_entry_of_a_damaged_spooled_manifest`, `damaged_objects::stores_an_object_with_a_damaged_oid_under_its_hash`.
