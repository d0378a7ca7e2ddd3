# B953: an import into an emptied repository can undo an old deletion

- **Status:** open. It is a remainder of [B853](b853-resumed-import-undoes-deletion.md).
- **Finder:** a review of the code.
- **Symptom:** A repository without a checkpoint loses all its refs, and is then renamed or gets other settings. Once the deletions have left the ref history, an import or restore without `--overwrite` creates the refs again.
- **Cause:** A write of the root removes the tombstones, so the registers equal those of an unused repository whose settings have changed several times.
- **Rejected option:** Refusing both would fail the first import into a repository that was created and configured more than `retention` ago, or before cluster version 8.
- **Test:** The expected failure is `backups_0_8/restore_into_emptied_repository_undoes_deletion`.
