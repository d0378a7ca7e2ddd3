# B102: collections deleted the repaired copies of a damaged pack

- **Finder:** an independent tester (a model).
- **Symptom:** the repair of a pack downloaded the same objects without end.
- **Cause:** the trace of the young tier stops at packed objects, so copies below them were garbage.
- **Fix:** the index records damaged packs, and a collection keeps their copies like pinned objects. Its rewrite of such a pack uses the copies.
- **Cost:** disk format 4.
- **Test:** `damaged_objects::collection_keeps_the_repaired_copies_of_a_damaged_pack`, `collection_removes_damaged_garbage_from_a_pack_with_a_repaired_object`.
