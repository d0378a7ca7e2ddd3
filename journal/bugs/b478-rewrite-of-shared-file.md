# B478: the collections of forks used up the disk reserve

- **Finder:** an independent tester (a model).
- **Symptom:** 100 forks amended their last commit. Their collections took the free space of all five nodes down to a quarter of the reserve, and all updates got 503.
- **Cause:** The rewrite of a pack could use the reserve, because it frees the old file. Deleting one of several links frees nothing.
- **Fix:** A collection in the background rewrites a file with other links only above the watermark. An erasure, `repo gc`, a repair and the re-encoding of deltas do so like a push of the new size. A collection without that space ends at the shared pack, and is scheduled again.
- **Rejected options, none measured:** Never rewriting a shared pack in the background would keep unreachable objects beyond `retention` on a disk with enough space.
- **Cost:** Above the watermark, each such fork still gets its own copy. Below it, garbage in shared packs outlasts `retention`, and near the reserve the erasure of a fork that keeps much of a shared pack fails until there is space.
- **Tests:** `refquorum-storage`, `links::rewrites_a_shared_segment_only_with_spare_disk_space`.

## Regressions of the first fix

- **Finder:** an independent tester (a model), before the release.
- **Symptoms:** (1) On full disks, neither owner of a shared segment of 50 MiB could erase it, although under 1 KiB survived. (2) `POST /gc` answered 200 and had removed nothing.
  (3) Below the watermark, one damaged byte in a shared segment failed each packing of the repository, and each erasure with "requests still use 1 unreachable objects".
- **Causes:** (1) The rewrite was charged with the length of the old file. (2) Only the erasure read `postponement_cause`. (3) The repair waited for the watermark, and the trace of the young tier listed each repaired copy as pinned garbage.
- **Fixes:** (1) It is charged with the surviving bytes. If those times the link count are less than the file, a requested rewrite may use the reserve, but crosses no limit at which updates or votes stop.
  (2) Each requested collection fails if it has postponed a pack. (3) A repair needs the space of a push. The trace of the packs decides whether a packed object is garbage, and an erasure that waits for a repaired copy repairs the pack itself.
- **Cost:** Each fork that repairs a shared pack gets its own copy, now also below the watermark. Without the space of that push, the repository is not packed.
- **Tests:** `links::erases_a_shared_segment_that_is_mostly_garbage_on_a_full_disk`, `rewrite_of_a_shared_segment_leaves_the_space_of_ref_updates`, `repaired_copy_of_a_reachable_object_does_not_block_an_erasure` and `erasure_repairs_a_shared_segment_to_remove_the_copy_of_an_unreachable_object`.
