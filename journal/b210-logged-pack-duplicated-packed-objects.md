# B210: a JSON commit stored a packed object again

- **Finder:** an independent tester (a model).
- **Symptom:** three renames of a file of 6 MiB raised `stored_bytes` from 36 to 54 MiB on their coordinator, which no collection corrected.
- **Cause:** only a pack in a file was compared with the packed tier, and a JSON commit of up to 8 MiB goes through the log.
- **Fix:** the entries of a logged pack are compared too, from the 512 bytes at which packing compares them. That bounds the lookups before a vote to 256.
- **Limit:** smaller duplicates, and those that an earlier version has stored, stay until the young tier is packed.
- **Rejected:** deleting young duplicates in a collection. Some hide a damaged entry or a deep chain on purpose.
- **Cost:** one lookup in the packs per such entry, on each replica. It was not measured.
- **Test:** `packs::stores_no_second_copy_of_a_packed_object_from_a_logged_pack`.
