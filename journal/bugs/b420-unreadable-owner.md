# B420: a restore omitted an owner whose directory was unreadable

- **Finder:** an independent tester (a model).
- **Symptom:** After `EIO`, or with a link to an unmounted volume, the restore exited with 0 without that owner.
- **Cause:** `Path::is_dir` returns false for every error. A dangling link also counted as a name without generations.
- **Fix:** `is_path_present` reports absence only for a missing directory entry. `crates/admin/clippy.toml` forbids the methods that hide errors. Only selected owners are read.
- **Rejected options, none measured:** A lint for the whole workspace would also cover about 50 uses, most of them in tests.
- **Cost:** None.
- **Tests:** `export_generations::restore_fails_for_a_directory_on_an_absent_volume`.
