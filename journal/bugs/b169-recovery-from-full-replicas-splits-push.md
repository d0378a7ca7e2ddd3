# B169: a recovery from full replicas kept half of an atomic push

- **Finder:** an independent tester (a model). A model found the third symptom by reading the code.
- **Symptom:** three disks are lost, and the other two have merged an atomic push without its objects. The recovery reverted the unreadable ref, but neither
  reverted nor named a branch that the push deleted. After any erasure, it deleted the unreadable ref. After a write of the root or a purge of tombstones,
  the reverted register was no newer than its directory, so a source that had forgotten the name ignored it in the merge.
- **Cause:** the fix of B96 kept single values, not what a merge had changed, and could not tell whether an erasure covered them. Each source chose its register alone.
- **Fix:** a merge without objects logs the previous register of every ref that it changes, and a recovery treats it as one transaction. An erasure releases
  a value only if no voter's history has it. The coordinator of a recovery selects one value per ref from all sources, and a source with a later write of
  the directory stores that value at the directory's version. That also restores a deleted ref whose tombstone is dropped.
- **Failed attempts,** found by an independent tester (a model): a source selected an earlier value that only another source had, which failed every recovery
  (`returns_to_no_value_that_only_another_source_has`). A register at the directory's version had its old transaction, which a lagging source took for a divergence
  (`disk_space::recovery_after_a_write_of_the_root_leaves_no_divergence_on_a_lagging_source`). An unreadable ref that returned to a value of an undone push was not listed
  as related (`lists_an_unreadable_ref_as_related_if_its_last_readable_value_is_undone`).
- **Rejected:** returning to the whole snapshot before the first such merge. It loses the later updates that the source can read.
- **Cost:** an added field and one state key per changed ref and merge, and three new peer requests. `related_refs` also has the refs of other pushes in the same merge.
  A merge by version 0.4.0 has logged only its unreadable refs.
- **Tests:** `disk_space::recovery_from_full_replicas_undoes_a_whole_push_after_another_push_and_an_erasure`,
  `disk_space::recovery_from_full_replicas_undoes_a_whole_push_after_a_write_of_the_root`,
  `merges_to_the_newest_kept_value_in_either_order_after_a_write_of_the_directory`.
