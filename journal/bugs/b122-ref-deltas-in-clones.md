# B122: gitoxide 0.85 and go-git 5.14 could not clone a packed repository

- **Finder:** an independent tester (a model).
- **Symptom:** `PackEntryDecode(NotFound ...)` and `reference delta not found`.
- **Cause:** A clone that copied history packs had ref deltas against entries of the same pack: between segments, and from the later commits. That is valid,
  but stock Git never sends it to a client with `ofs-delta`.
- **Fix:** The copy rewrites each entry header and records its offset, so both kinds become offset deltas. An entry after a base pack or a scan is not a delta against those.
- **Rejected attempts:** Considered only. Replacing an oid in place fails because an offset cannot be padded. Copying only the first segment would serve most of a large clone per object.
- **Cost:** Each such clone reads the indexes of its segments, and takes 16 bytes per object of the memory budget.
- **Test:** `packed_clones::sends_exactly_the_selected_objects_also_after_a_forced_update`.
