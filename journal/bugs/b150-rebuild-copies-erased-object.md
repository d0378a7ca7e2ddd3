# B150: an empty node copied an erased secret from a restored disk

- **Finder:** an independent tester (a model).
- **Symptom:** after a power loss with one empty and one restored disk, the rebuilt node served an erased secret until its background collection.
- **Cause:** a source offered its pack files whatever its erasure count, and only a replica that had registers before collected after its import.
- **Fix:** a source offers no pack until it has collected for the erasure count of the copy's snapshots. Every import collects for a count that it has not completed.
  The second rule alone would miss a replica that has completed the erasure and then copies packs.
- **Same mistake:** a restored node that had lost its seat removed the group, but left the bytes in its files. Erasing them during a removal, if a mark showed the restoration, missed
  a crash in between, an undetected restoration, and a group that was removed before the backup. Each removal now leaves a record, and the bytes are erased once the node has another storage id. That costs one erasure
  at the first reboot after a node has lost a seat. A backup of 0.4.0 or earlier had no record of its earlier removals (B201). See `restored_node_without_a_seat_erases_the_bytes_of_its_groups` and
  `restored_node_erases_the_bytes_of_a_group_that_it_removed_before_the_backup`.
- **Cost:** a rebuild collects each repository that was ever erased before it votes, instead of afterwards. A field in one peer request.
- **Test:** `sequences::purges::empty_node_serves_no_erased_object_of_a_restored_source` in the whole-node simulation.
