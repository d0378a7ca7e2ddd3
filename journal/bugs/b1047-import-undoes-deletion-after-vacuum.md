# B1047: an import creates deleted branches again after the vacuum of their tombstones

- **Status:** fixed with [B953](b953-import-into-emptied-repository.md). Release 0.7.0 has it too.
- **Finder:** an independent tester (a model).
- **Symptom:** A repository without a checkpoint lost all of its 2,500 branches. Once the deletions had left the ref history, an import without `--overwrite` created them again.
- **Cause:** A repository without refs whose last write was that of the root counted as unused. The vacuum of more than 2,048 tombstones can write the root too.
- **Fix:** A vacuum raises the version of the root, but not its write count.
- **Reproduction:** The root was vacuumed in 16 of 18 runs. The early vacuum starts at random, for the directory of the first deleted register, which is `refs/.lock` in a large update. Otherwise the maintenance vacuums `refs/heads`, whose tombstone has always stopped the import.
- **Test:** That of B953.
