# B1041: an interrupted first import cannot be resumed after `retention`

- **Status:** fixed. It was a regression by the fix of [B853](b853-resumed-import-undoes-deletion.md), and in no release.
- **Finder:** an independent tester (a model).
- **Symptom:** The repetition of a first import or restore of 10,100 refs failed with "the refs may have changed", although no client had written.
- **Cause:** A version above 1 counted as a second write of a ref. An update of more than 64 KiB of refs releases a lock register in its transaction, so its new refs get version 2, 4 and so on.
- **Fix:** An import that only creates refs can undo only a deletion. Each deletion leaves a tombstone, or a later write of a directory or the root. `write_versions.latest_deletion` is the highest version of those, and the import needs no history if that is at most 1.
- **Cost:** After `retention`, two resumptions still need `--overwrite`: one with `--fast-forward` that moves a ref after a large push, and one that follows an interrupted resumption, which has written a checkpoint. Both refuse because the versions prove nothing.
- **Test:** `transfer::import_resumes_after_a_large_push_and_retention`.
