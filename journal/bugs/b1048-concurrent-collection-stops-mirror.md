# B1048: a collection or a rejected keyed write during an import stops a mirror

- **Status:** fixed. It was a regression by the fix of [B801](b801-fast-forward-undoes-reverted-push.md), and in no release.
- **Finder:** an independent tester (a model).
- **Symptom:** After `retention` or a purge of the history, each later `import --fast-forward` failed until `--overwrite` or a push.
- **Cause:** The checksum covers the predicted version of the checkpoint's write. A write of an internal register between the read and the `PATCH` raised the actual version, and the import did not verify it.
- **Fix:** The import reads the versions again, and repeats the write if only its version is wrong. It stops if a push or another checkpoint has followed.
- **Cost:** One more read of all refs per checkpoint. If internal writes outdate 32 consecutive attempts, the import prints a warning and the mirror can still need `--overwrite`.
- **Idea:** A second register that only the checkpoint's transaction writes would need no prediction. A recovery would have to preserve its relation to the root.
- **Test:** `transfer::fast_forward_follows_imports_with_concurrent_collections`.
- **Remainder,** found by an independent reader (a model): The repetition cannot tell an internal write from pushes between the read and the `PATCH`, so a push and its revert in that window enter the checkpoint ([B1161](b1161-pushes-during-checkpoint-write.md)).
