# B1061: a keyed `PATCH` that changes nothing stops a mirror

- **Status:** partly fixed. It is the remainder of [B1046](b1046-unchanged-setting-stops-mirror.md), a regression by the fix of [B801](b801-fast-forward-undoes-reverted-push.md), and in no release.
- **Finder:** a review of the code.
- **Symptom:** After a `PATCH` with an `Idempotency-Key` and the current settings, and `retention` or a purge of the history, each `import --fast-forward` failed until `--overwrite` or a push.
- **Cause:** The receipt is a write of the root, which removes the tombstones and raises all versions. Nothing showed whether a push had preceded it.
- **Fix:** The checksum covers the highest version minus the root's [write count](b953-import-into-emptied-repository.md). A push raises that difference for good, and a change of the settings or the name does not.
- **Remainder:** A purge writes `refs/.guard`, which raises the difference too once a write of the root follows. So an import still refuses if a purge and then such a write both follow the last checkpoint.
- **Rejected options, not built:** Tolerating a difference of 1 would miss the reset of a push that the checkpoint's write has covered. Adding the internal versions to the count would hide a push between the read of the versions and the write.
- **Tests:** `transfer::fast_forward_follows_keyed_changes_of_the_settings_and_the_name`. The expected failure is `backups_0_8/keyed_patch_without_change_stops_mirror`.
