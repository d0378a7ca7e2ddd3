# B425: an import cleared the mark of an unfinished restore

- **Finder:** an independent tester (a model).
- **Symptom:** After a failed restore and a fast-forward from a smaller mirror, an export saved the incomplete repository.
- **Cause:** Every transfer cleared any `transfer_state` in its last step.
- **Fix:** An import without `--overwrite` fails for `restoring`, at its start and in its last step. A restore into an existing repository with equal settings now sets that state too.
- **Rejected options, none measured:** A fast-forward that fails for `importing` too could not resume itself.
- **Cost:** In cluster version 6, an interrupted fast-forward that has created its repository must be resumed without the option.
- **Tests:** `transfer_states::import_does_not_complete_an_unfinished_restore`.
