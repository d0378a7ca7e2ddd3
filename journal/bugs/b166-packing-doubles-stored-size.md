# B166: packing doubled `stored_bytes`, and pushes that fit were rejected

- **Finder:** an independent tester (a model).
- **Symptom:** 40 MiB counted as 80 MiB for a moment, and a push of 200 bytes exceeded a limit of 64 MiB.
- **Cause:** the objects of a new pack counted in both tiers until they were deleted from the young one.
- **Fix:** during that step, only insertions raise the reported size.
- **Limit:** an object that is stored twice for longer, after a crash in that step or its promotion to a segment, counts twice until the next collection.
- **Cost:** none.
- **Test:** `full_disks::counts_an_object_once_while_it_is_packed`.
