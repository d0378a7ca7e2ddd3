# B233: damage that no source had detected needed a second recovery

- **Status:** fixed from cluster version 8 on.
- **Finder:** a developer (a model), as the rest of [B105](b105-recovery-with-damaged-object.md) and [B198](b198-second-recovery-with-lagging-source.md).
- **Symptom:** Three disks were lost, and an object was damaged on the other two. `cluster recover --accept-data-loss` succeeded, but the repository stayed unreadable until the command was repeated.
- **Cause:** The command verified only the repositories with known damage. The copies that follow it were the first to read this object.
- **Fix:** The sources first verify all objects of the affected groups, in parallel. The listing run does so too, so that the operator sees each value before the recovery discards it. `--skip-verification` restores the earlier behavior.
- **Rejected:** Reverting the refs when a copy finds the damage would destroy values that no report has shown, without the choice of `--related-refs`.
- **Cost:** Not timed for large groups. Each run of the command waits for a read of all data of its sources in those groups.
- **Tests:** `damaged_objects::first_recovery_finds_the_damage_that_no_source_has_read`. The tests of a second recovery now set `skip_verification` in the first.
