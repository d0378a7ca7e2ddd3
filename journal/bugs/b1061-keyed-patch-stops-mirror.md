# B1061: a keyed `PATCH` that changes nothing stops a mirror

- **Status:** fixed. It was the remainder of [B1046](b1046-unchanged-setting-stops-mirror.md), a regression by the fix of [B801](b801-fast-forward-undoes-reverted-push.md), and in no release.
- **Finder:** a review of the code.
- **Symptom:** After a `PATCH` with an `Idempotency-Key` and the current settings, and `retention` or a purge of the history, each `import --fast-forward` failed until `--overwrite` or a push.
- **Cause:** The receipt is a write of the root, which removes the tombstones and raises all versions. Nothing showed whether a push had preceded it.
- **Fix:** The checksum covers the highest version minus the root's [write count](b953-import-into-emptied-repository.md). A push raises that difference for good, and a change of the settings or the name does not.
- **Limit:** A write of an internal register below the root, as by a purge with a retention above 0, raises it too once a write of the root follows. The import then refuses, as before.
- **Test:** `transfer::fast_forward_follows_keyed_changes_of_the_settings_and_the_name`.
