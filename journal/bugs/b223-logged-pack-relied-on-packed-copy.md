# B223: a small push relied on an unverified packed copy of its objects

- **Finder:** an independent tester (a model), by reading the fixes of B209 and B210. No release has this bug.
- **Symptoms,** each reproduced on the storage:
  1. After the insertion of an intact object whose packed copy had undetected damage, its read failed.
  2. Duplicates of packed objects under 512 bytes were stored past `max_stored_size`.
  3. With a size limit, a damaged pack index failed a small push of new objects.
  4. A delta with a recorded depth of 1 got a base of depth 5. By the code, no cycle was possible, because the chain of a packed entry stays in the packs.
- **Cause:** the fix of B210 skipped a logged entry by its oid alone, and that of B209 used another rule than the insertion.
- **Fix:** the fix of [B210](b210-logged-pack-duplicated-packed-objects.md) is undone. Like the insertion, the admission compares a logged pack only with the young tier.
- **Limit:** as in every release, a duplicate of a young entry, or one in a file pack, is dropped without a read of the stored copy, and so is a young
  duplicate at its packing. A read or the scrub finds the damage, which a peer repairs.
- **Cost:** B210 was open again, until a fix that verifies the packed copy.
- **Tests:** in `packs`, `reads_the_logged_duplicate_of_a_packed_object_with_undetected_damage`, `admits_a_logged_pack_under_a_size_limit_while_a_pack_index_is_damaged` and
  `keeps_the_depth_of_a_logged_delta_whose_whole_base_duplicates_a_packed_delta`; `space::holds_the_size_limit_against_logged_duplicates_of_packed_objects`.
