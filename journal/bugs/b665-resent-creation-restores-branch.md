# B665: a resent creation restored a deleted branch

- **Status:** fixed, from cluster version 8 on.
- **Finder:** an independent tester (a model).
- **Symptom:** A push created `topic/x`, its response was lost, another client deleted that branch and wrote `topic`, and the resent push created the branch again.
- **Cause:** The write of `topic` drops the tombstone, and a replica that had missed those changes took its empty history for a proof.
- **Fix:** An empty history counts only if the name has version 0. Otherwise the rule of [B456](b456-resent-push-behind-proxy.md) asks a majority.
- **Cost:** One more round trip for a creation whose advertisement came from another replica, once a directory of the name or the root has been written.
- **Tests:** `resent_pushes::replica_without_any_trace_of_a_deleted_ref_does_not_restore_it`.
