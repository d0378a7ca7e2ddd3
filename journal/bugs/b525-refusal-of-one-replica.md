# B525: one replica without outbound connections made healthy nodes refuse writes

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Every write that was proxied to that replica got `no quorum`.
- **Cause:** The replica could not declare its intent, and the proxying node passed any response to the client.
- **Fix:** A replica marks a refusal in the header `refquorum-result`, also beside the `ng` report of a push. The sender tries up to two further replicas, while it reaches a majority of every group. Without that condition, each attempt would add to the time of a refusal.
- **Cost:** A request that all replicas refuse despite a responsive majority takes up to three attempts. The faulty replica is still tried first.
- **Limits:** `call_coordinator` and `swap_registers` still return the `no quorum` of their first coordinator.
- **Tests:** `failover::write_continues_after_replicas_that_cannot_open_connections`.
