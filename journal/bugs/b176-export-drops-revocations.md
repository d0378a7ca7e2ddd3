# B176: the export of a new cluster dropped the exported revocations

- **Finder:** two independent testers (models).
- **Symptom:** A scheduled export ran against an empty cluster before its restore, and a revoked admin token was valid afterwards.
- **Cause:** The export replaced `@revocations.json` by the cluster's list. It also wrote that file last, so a killed first export had none.
- **Fix:** It writes the union, before and after the repositories. An entry that the cluster lacks is dropped a day after its expiry.
- **Cost:** One more listing of the revocations. Two clusters that export into one directory share their revocations after a restore, within one limit.
- **Test:** `restored_revocations::export_keeps_the_unexpired_revocations_of_another_cluster`.
- **Found by a reviewer (a model):** the expired entries of the file failed a restore into a nearly full list. The cluster now prunes after it has added them (`full_list_accepts_an_expired_token`).
