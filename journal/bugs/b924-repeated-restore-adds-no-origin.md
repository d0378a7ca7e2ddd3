# B924: a repeated restore adds no origin after a later export

- **Status:** fixed. It was a remainder of [B503](b503-erasure-names-no-relative.md).
- **Finder:** an independent tester (a model).
- **Symptom:** A fork was restored below cluster version 8, and exported again. The repetition of the restore after the upgrade exited with 0, and no erasure named the fork.
- **Cause:** The later export has the new id and no origin, and the restore read only that generation.
- **Fix:** If the generation has no origin, the restore also adds those of the earlier repositories of the name, provided that the restored one has the last commit of their default branch.
- **Rejected option:** Adding the origins of all earlier generations joins unrelated repositories that have reused a name. An erasure would then print purges for them.
- **Limit:** After a pruning of the earlier generation, a rename, or a collection of that commit, the origin needs a `PATCH`, as `docs/forks.md` says.
- **Cost:** Such a restore reads the manifests before its chain, and sends two requests per earlier id. That is not measured.
- **Test:** `exported_relatives::repeated_restore_adds_the_origin_of_an_earlier_generation_only_to_a_copy`.
