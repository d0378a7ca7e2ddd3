# B22: a damaged pack index discarded the node

- **Finder:** an independent tester (a model).
- **Symptom:** one inverted byte in a pack index on each of three nodes stopped unrelated repositories.
- **Cause:** the oids of the pack were known only from its index, so its damage counted as that of the node's index.
- **Fix:** the damage is recorded, and packing writes a new index from a scan of the pack. A locator is dropped and written again. The scan is that of commit 8122040. The scrub continues after the error of one file.
- **Failed attempt:** at first only voters rebuilt an index, so a merge that needed it never ended (`damaged_objects::node_rebuilds_a_pack_index_that_its_merge_after_a_reboot_needs`).
- **Not covered:** if the pack is damaged as well, the node is still rebuilt.
- **Cost:** disk format 4. Lookups that need the damaged block are refused until the scan ends.
- **Test:** `packs::rebuilds_damaged_pack_indexes_and_locators_and_never_reports_an_absent_object`. The former test of a damaged index, which expected the discard, now also damages the pack.
