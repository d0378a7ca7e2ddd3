# B162: `repo verify --objects` passed a repository with a damaged blob

- **Finder:** an independent tester (a model).
- **Symptom:** `consistent`, although every replica had the blob damaged and every clone failed.
- **Cause:** The audit reads no blob, and did not consult the recorded damage.
- **Fix:** With `--objects`, the called replica first verifies the hash of every reachable object, and reports the refs that reach a damaged one.
- **Cost:** `--objects` reads the whole repository. Damage on the called replica alone fails the command until its repair.
- **Test:** `damaged_objects::verification_reports_a_damaged_blob_that_no_peer_can_supply`.
