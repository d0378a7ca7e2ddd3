# B478: the collections of forks used up the disk reserve

- **Finder:** an independent tester (a model).
- **Symptom:** 100 forks amended their last commit. Their collections took the free space of all five nodes down to a quarter of the reserve, and all updates got 503.
- **Cause:** The rewrite of a pack could use the reserve, because it frees the old file. Deleting one of several links frees nothing.
- **Fix:** A collection in the background and the repair of a pack rewrite a file with other links only above the watermark. An erasure, `repo gc`, the repair of an index and the re-encoding of deltas do so like a push of its size. A collection without that space ends at the shared pack, and is scheduled again.
- **Rejected options, none measured:** Never rewriting a shared pack in the background would keep unreachable objects beyond `retention` on a disk with enough space.
- **Cost:** Above the watermark, each such fork still gets its own copy. Below it, garbage in shared packs outlasts `retention`, and near the reserve the erasure of a fork fails until there is space.
- **Tests:** `refquorum-storage`, `links::rewrites_a_shared_segment_only_with_spare_disk_space`.
