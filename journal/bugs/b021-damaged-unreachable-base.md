# B21: the live deltas of a damaged unreachable base stayed unreadable

- **Finder:** an independent tester (a model).
- **Symptom:** clones through one node failed for ever once its peers had collected the base.
- **Cause:** only the base was requested from the peers.
- **Fix:** a collection first reports every delta whose chain has a damaged object. These are repaired as whole objects, and the next collection removes the base.
- **Cost:** that collection scans all entries of the repository, including the packed ones.
- **Test:** `damaged_objects::collection_reports_the_live_delta_of_a_damaged_unreachable_base`.
