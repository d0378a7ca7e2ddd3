# B201: a restored backup of 0.4.0 kept the bytes of removed groups

- **Finder:** a developer (a model), as the rest of B150.
- **Symptom:** a node that was restored from a backup of 0.4.0 or earlier kept an erased secret of a group that it had removed before the backup.
- **Cause:** those versions left no record of a removal. A directory that 0.5.0 has upgraded lacks those records too.
- **Fix:** at its first start with this version, a member records an unverified removal of every group of which it has no data. The erasure of B150 follows.
- **Cost:** one erasure after the upgrade on each node that lacks some group. Those groups count in `retained_group_count` until it ends. A new metadata key, which older versions ignore.
- **Test:** `sequences::purges::restored_node_erases_the_bytes_of_a_group_that_it_removed_without_a_record` in the whole-node simulation.
