# B425: an import cleared the mark of an unfinished restore

- **Finder:** an independent tester (a model).
- **Symptom:** After a failed restore and a fast-forward from a smaller mirror, an export saved the incomplete repository.
- **Cause:** Every transfer cleared any `transfer_state` in its last step.
- **Fix:** An import without `--overwrite` fails for `restoring`, at its start and in its last step. A restore never sets `importing`. Where `restoring` would let its repetition add a setting without `--overwrite`, it sets no mark and creates all refs in one push. An `importing` that a restore of 0.7.0 has left cannot be told from that of an import.
- **Rejected options, none measured:** A fast-forward that fails for `importing` too could not resume itself.
- **Cost:** In cluster version 6, an interrupted fast-forward that has created its repository must be resumed without the option. A restore that would add a setting needs `--overwrite` if its new refs exceed one push.
- **Tests:** `transfer_states::import_does_not_complete_an_unfinished_restore`, `unfinished_restore_into_a_repository_with_another_limit_is_not_exported` and `restore_that_may_not_add_a_setting_changes_all_refs_or_none`.
