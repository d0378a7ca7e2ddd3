# B428: an import with a service token left a repository that no export saved

- **Finder:** an independent tester (a model).
- **Symptom:** The import pushed all refs, and got 403 in its last step.
- **Cause:** `create` sufficed to set `transfer_state`, but only `configure` clears it.
- **Fix:** A `PUT` with `transfer_state` needs `configure`, so the import fails before its first change. For an existing repository, `repo update --clear-transfer-state` ends the state.
- **Rejected options, none measured:** If `create` could clear the state, it could clear that of any restore.
- **Cost:** None: such an import never succeeded.
- **Tests:** `transfer_states::import_with_a_token_that_cannot_clear_the_mark_creates_no_repository`.
