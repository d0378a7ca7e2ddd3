# B266: transfers failed with Git before 2.38.2

- **Finder:** an independent tester (a model).
- **Cause:** those versions reject `clone --mirror --origin`. The option kept the operator's `remote.origin` settings from adding refs.
- **Fix:** the setting `clone.defaultRemoteName`, which has the same effect.
- **Test:** `transfer::imports_with_a_git_that_rejects_origin_for_a_mirror` uses a wrapper. The tests in `transfer`, `transfer_states` and `export_generations` also passed with Git 2.34.1.
