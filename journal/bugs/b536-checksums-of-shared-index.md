# B536: the scrub missed damage in a fork's pack index

- **Finder:** an independent tester (a model).
- **Symptom:** The pack checksums at the end of a shared index were damaged, and the source had repaired its link. No pass found the damage of the fork, whose first clone failed.
- **Cause:** Those checksums were read only with the pack, which the scrub skips once another link has verified it.
- **Fix:** The scrub of an index reads them too.
- **Rejected options, none measured:** Verifying a pack for each link would read it once per fork.
- **Cost:** 4 bytes are read per 128 KiB of a pack.
- **Tests:** `refquorum-storage`, `links::scrub_finds_damaged_checksums_in_the_index_of_a_fork_after_the_repair_of_its_source`.
