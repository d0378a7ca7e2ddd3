# B529: a proxied landing had an unknown outcome after a short pause

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After its replica had been silent for 0.1 s, the client got `outcome unknown`, although four replicas ran.
- **Cause:** The proxying node abandoned the replica after one probe, and never repeated a write that declares no intent.
- **Fix:** A write with a receipt goes to the next replica, within the limit of B608. Its outcome stays unknown unless that replica marks a success, because the first attempt may still land. Any other undeclared write waits until its connection fails.
- **Cost:** An administrative write without a key waits 1 s for a paused node. A replica of 0.7.0 marks no success, so the outcome of a repetition through it stays unknown.
- **Tests:** `failover::landing_continues_after_a_pause_of_its_replica`.
