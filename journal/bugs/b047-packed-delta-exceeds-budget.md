# B47: Packing made a large file unfetchable under a small memory budget

- **Finder:** an independent tester (a model).
- **Symptom:** With a budget of 128 MiB, a 30 MiB file could be neither cloned nor read once it was packed.
- **Cause:** Packing made deltas of objects up to 32 MiB, whose read is charged six times that size, whatever the budget. The pack generator made the same mistake up to 16 MiB.
- **Fix:** Both use only objects up to 1/16 of the budget. A read that fails on an older, larger delta requests a re-encoding, which
  also rewrites the packs that have such deltas.
- **Rejected attempts:** At first the generator kept the cached header of the rewritten delta, so clones failed until a restart. An independent
  reviewer (a model) found that. It now looks up a large entry again (`streams_a_blob_whose_oversized_delta_was_stored_whole_after_a_failed_pack`).
- **Cost:** None with a budget of 512 MiB or more. Below it, large versions are stored whole. Reads of an older delta fail until the rewrite ends.
- **Tests:** `packs::stores_versions_whole_if_their_delta_exceeds_the_memory_budget` in `refquorum-storage`, and
  `memory_budget::sends_versions_whole_if_their_delta_would_exceed_the_budget` in `refquorum-git`.
