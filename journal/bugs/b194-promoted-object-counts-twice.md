# B194: an object counted twice after the default branch had reached it

- **Finder:** a model, by reading the fix of B166, and later with a script.
- **Symptom:** 8 MiB counted as 16 MiB until the next collection, so a push of 1 MiB was rejected with `max_stored_size` at 12 MiB.
- **Cause:** a segment copies objects from the branch packs, and `stored_bytes` added the sizes of all packs.
- **Fix:** the manifest records the copied bytes of each branch pack, and `stored_bytes` omits them.
- **Limit:** a demotion of segments forgets those bytes, because a merge may then remove the duplicates. After it, or after a crash during a packing, objects count twice
  until the next collection. B203 has fixed both.
- **Cost:** an added field of the manifest.
- **Test:** `packs::counts_an_object_once_after_a_segment_has_copied_it_from_a_branch_pack`.
