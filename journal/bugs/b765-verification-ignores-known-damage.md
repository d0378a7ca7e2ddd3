# B765: `repo verify` printed `consistent` beside known damage

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** All five replicas knew of a damaged blob and refused every clone, and a verification without `--objects` succeeded.
- **Cause:** The stored result of an earlier audit was returned whatever had happened since.
- **Fix:** The response has `has_damaged_objects`, and the command then verifies the objects.
- **Rejected options:** Listing the damage in each response fails an export that another replica has served. A node of 0.7.0 rejects a new query parameter.
- **Cost:** A read of the repository while the called replica has damage.
- **Tests:** `damaged_objects::verification_reports_a_damaged_blob_that_no_peer_can_supply`.
