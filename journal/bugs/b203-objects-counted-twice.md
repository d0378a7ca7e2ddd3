# B203: an object counted twice after a crash, a forced update or a rebuild

- **Finder:** a developer (a model), as the rest of B194.
- **Symptom:** `stored_bytes` doubled until the next collection, so a push could be rejected with `max_stored_size`.
- **Cause:** three records of duplicates were lost. That of the young entries of a new pack was only in memory, a demotion of segments cleared the promoted bytes, and a seat copy omitted them.
- **Fix:** the log record of a new pack has the bytes that it has copied from the young tier, and the index subtracts them until they are deleted. This replaces the table in memory.
  A demotion keeps the promoted bytes, and a merge subtracts the duplicates that it drops. An offered pack carries its promoted bytes.
- **Limit:** the index has a sum, and not the oids. If a collection follows the crash and deletes garbage but keeps those young entries, they count again until the next packing.
  Counts that 0.5.0 has lost return with the next collection. In both cases `stored_bytes` is at most the true size on the disk.
- **Cost:** an added field in a log record, an index value and a peer response. An older version may ignore each.
- **Tests:** `sync_failures::counts_each_object_once_after_any_interruption_of_its_packing`, `packs::counts_a_promoted_object_once_after_the_demotion_of_its_segment`,
  `packs::counts_a_promoted_object_once_in_a_copy_of_the_packs`.
