# B1061: a keyed `PATCH` that changes nothing stops a mirror

- **Status:** open. It is the remainder of [B1046](b1046-unchanged-setting-stops-mirror.md), and a regression by the fix of [B801](b801-fast-forward-undoes-reverted-push.md).
- **Finder:** a review of the code.
- **Symptom:** After a `PATCH` with an `Idempotency-Key` and the current settings, and `retention` or a purge of the history, each `import --fast-forward` fails until `--overwrite` or a push.
- **Cause:** The receipt is a write of the root, which removes the tombstones and raises all versions. Nothing then shows whether a push preceded it.
- **Rejected option:** Ignoring such a write restores B801. That bug was worse: it undid a push with exit code 0, whereas this one refuses and names the remedy.
- **Idea:** The node carries a current checkpoint over each write of the root. That needs the versions of all refs, which the node that runs a catalog operation may not hold.
- **Test:** The expected failure is `backups_0_8/keyed_patch_without_change_stops_mirror`.
