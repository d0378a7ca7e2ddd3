# B225: the purged objects that a recovery of 0.5.0 had copied survived the upgrade

- **Finder:** a developer (a model), as the rest of [B216](b216-recovery-copies-purged-bytes.md).
- **Symptom:** after the upgrade, the data files still had the bytes of the purged repository, and another purge answered 404.
- **Cause:** the stored counts of the replica said that its erasure was complete. The erasure of B201 covers only the groups that a node lacks.
- **Fix:** once per storage, a node collects each purged repository that has objects, and then erases the dead bytes of all purged repositories together.
  These are the local steps of a purge. After a failure, as when the node does not vote yet, it repeats them each minute.
- **Rejected:** resetting the stored counts. Each purged repository would then overwrite the log by itself.
- **Cost:** one background scan of the node's repositories after the upgrade, and one erasure if any is purged. Neither was timed. A new metadata key, which older versions ignore.
- **Test:** `sequences::purges::upgraded_node_erases_the_objects_that_it_copied_after_a_purge` in the whole-node simulation.
- **Changed tests:** the new task shifted the random storage options of the simulation. The two tests of `check_restoration_after_removal` then failed in their setup,
  which needs a data file that several groups share. They now set the two options that ensure it, and keep their seeds and assertions.
