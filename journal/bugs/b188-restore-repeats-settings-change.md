# B188: a delayed change of settings undid a finished restore

- **Finder:** an independent tester (a model).
- **Symptom:** A restore exited with 0. A paused node then resumed, and set the temporary default branch or size limit again.
- **Cause:** The failover of an import also repeated a `PATCH` with an unknown outcome, which states no old value.
- **Fix:** That outcome fails the repository, with a message that the change may still take effect. Refusals are still repeated.
- **Cost:** The operator repeats such a restore or import.
- **Test:** `repeats_no_change_of_settings_whose_outcome_is_unknown` in `refquorum-admin`.
