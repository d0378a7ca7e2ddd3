# B441: a deleted repository expired while its undeletion was refused

- **Finder:** an independent tester (a model).
- **Symptom:** After a recovery, `undelete` got 503 from 7 to 67 s after the deletion, and then 404, with `retention=30s`.
- **Cause:** An undeletion waits for the check of the names in all groups. The expiry and the age did not.
- **Fix:** The expiry needs that check too. Each node records the running times from its adoption of a recovery to the end of the check, and omits them from the age of a deletion.
- **Rejected options:** Only waiting for the check lets the expiry win directly after it. Restarting the ages at each node's confirmation would restart them on every new node of a cluster that was ever recovered.
- **Cost:** Two metadata writes per node and recovery. A seat copy during the check restarts the age of a deletion.
- **Tests:** `sequences::retention::deletion_does_not_age_while_a_recovery_refuses_undeletions`.
