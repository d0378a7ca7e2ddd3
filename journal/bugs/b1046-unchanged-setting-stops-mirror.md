# B1046: a `repo update` that changes nothing stops a mirror

- **Status:** fixed for the command. [B1061](b1061-keyed-patch-stops-mirror.md) is the remainder. It was a regression by the fix of [B801](b801-fast-forward-undoes-reverted-push.md), and in no release.
- **Finder:** an independent tester (a model).
- **Symptom:** After such an update, and `retention` or a purge of the history, each `import --fast-forward` failed until `--overwrite` or a push.
- **Cause:** The command sends an idempotency key, whose receipt is a write of the root. That removes tombstones, so it outdates the checkpoint.
- **Fix:** The command reads the settings first. If they equal the request, it sends that with `old_settings_version` instead of a key, and the node writes nothing. After any failure of those requests, it sends the keyed one.
- **Cost:** One read per `repo update`.
- **Test:** `transfer::fast_forward_follows_an_update_that_changes_no_setting`.
