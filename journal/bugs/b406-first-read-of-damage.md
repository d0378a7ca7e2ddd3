# B406: the first read of a damaged object failed

- **Finder:** an independent tester (a model).
- **Symptom:** One damaged byte on one replica failed the first request of each kind with 503, although four replicas were intact.
- **Cause:** The request only reported the damage for a repair.
- **Fix:** A request that fails on damage before its response has begun is proxied to another replica. That includes JSON commits, forks and pushes of up to 128 KiB.
- **Rejected options, none measured:** Waiting for the repair takes longer for a pack index, and has no bound if no peer has the object.
- **Cost:** None for an intact replica. A response that has begun, and a push whose upload was spooled, still fail with a retryable error.
- **Tests:** `damaged_objects::first_read_of_a_damaged_object_continues_on_another_replica`.
