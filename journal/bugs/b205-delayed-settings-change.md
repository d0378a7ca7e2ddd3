# B205: a delayed change of settings undid a repeated restore

- **Finder:** an independent tester (a model).
- **Symptom:** A restore failed with an unknown outcome of a `PATCH`, and its repetition succeeded. The first request then arrived, and set the temporary size limit or an earlier default branch.
- **Cause:** A `PATCH` stated no old value. [B188](b188-restore-repeats-settings-change.md) had only moved its repetition from the command to the operator.
- **Fix:** A repository's description has a `settings_version`, which consists of its id and the random nonce that its root already had. A `PATCH` with another `old_settings_version` gets 409.
  Imports and restores read the version before each change. The write is a compare-and-swap of the root that was compared.
- **Not chosen:** The old settings as the condition, because a restore can return to them, and another repository of that name can have them.
- **Cost:** One more read per change. A cluster of 0.5.0 has no version, so the command sends it no condition. In a mixed cluster such a node rejects the condition with 422, so the command line is upgraded after the nodes. A run that changes no setting does not invalidate an earlier request.
- **Test:** `backups::delayed_change_of_settings_does_not_undo_a_repeated_restore`.
- **Found by a reviewer (a model):** a description could have the size limit of a later version. Both are now from one snapshot (`api::describes_one_size_limit_per_settings_version`).
