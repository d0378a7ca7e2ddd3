# B953: an import into an emptied repository can undo an old deletion

- **Status:** fixed. It was a remainder of [B853](b853-resumed-import-undoes-deletion.md).
- **Finder:** a review of the code.
- **Symptom:** A repository without a checkpoint lost all its refs, and was then renamed or got other settings. Once the deletions had left the ref history, an import or restore without `--overwrite` created the refs again.
- **Cause:** A write of the root removes the tombstones, so the registers equaled those of an unused repository whose settings have changed several times.
- **Fix:** The root counts its writes. Its version equals that count only if nothing else has been written below it, which replaces the assumption that a repository without refs is unused.
- **Cost:** An unused repository whose root was written twice, at least once before cluster version 8, needs `--overwrite` for its first import. One `repo rename` writes it twice, as does a deletion with its undeletion. It has no refs that the option could replace.
- **Test:** `transfer::import_into_an_emptied_repository_undoes_no_deletion_that_a_write_of_the_root_hides`.
