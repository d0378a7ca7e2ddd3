# B942: a response that has begun, or a push that is not streamed, fails at a damaged object

- **Status:** breaks no promise. A damaged object may fail a request with a retryable error.
- **Finder:** a model, as a limit of the fix of [B406](b406-first-read-of-damage.md).
- **Symptom:** The first request that reads the object fails without any effect. Its repetition goes to another replica, or finds the object repaired.
- **Cause:** Another replica cannot continue a pack, because its bytes differ between replicas. A spooled push that has no streams to its peers gives its only file to the validation.
- **Extent:** A spooled push normally has streams, keeps its content, and continues on another replica. It has none before cluster version 7, with more than 2,048 refs, as a landing, if all its refs seem stale, or if fewer than two peers can take one.
- **Test:** `damaged_objects::streamed_push_that_finds_a_damaged_object_continues_on_another_replica`.
