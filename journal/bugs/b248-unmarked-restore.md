# B248: an export does not detect some unfinished restores

- **Finder:** a developer (a model), as the rest of [B245](b245-export-during-overwriting-restore.md).
- **Symptom:** after a failed restore into an existing repository, an export succeeds and stores the partial state. The backup moves to `@replaced/` if it is of another repository, and is otherwise replaced.
- **Cause:** the marker of B245 takes the place of the size limit, so the restore can set it only if the export tells which limit follows. An export from before 0.3.0 and an import do not.
  Without `--overwrite`, the restore must not change a limit.
- **Failed attempt:** marking each repository whose limit equals the export's. A failed restore then left a repository that was in use without its limit.
- **Fix:** [an explicit `transfer_state`](../transfer-state.md), and [generations](../export-generations.md) that no export replaces.
