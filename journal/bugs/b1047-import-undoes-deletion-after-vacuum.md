# B1047: an import creates deleted branches again after the vacuum of their tombstones

- **Status:** open. It is [B953](b953-import-into-emptied-repository.md) without a rename or a change of the settings. Release 0.7.0 has it too.
- **Finder:** an independent tester (a model).
- **Symptom:** A repository without a checkpoint loses all of its 2,500 branches. Once the deletions have left the ref history, an import without `--overwrite` creates them again.
- **Cause:** `check_history_coverage` takes a repository without refs whose last write is that of the root for an unused one. The vacuum of more than 2,048 tombstones can write the root too.
- **Idea:** A root that has a version but no value shows a vacuum and no change of the settings, so an import could refuse that repository. That does not cover one whose settings changed before the deletion. It has not been attempted.
- **Test:** The expected failure is `backups_0_8/import_undoes_deletion_after_vacuum`.
