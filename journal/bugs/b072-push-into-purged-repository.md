# B72: a push stored objects in a purged repository

Found by an independent tester (a model).

- **Symptom.** A push that was being validated during a purge left its pack on all five nodes.
- **Cause.** The pack was stored and replicated before the root was checked again.
- **Fix.** Every insertion of a push, attachment or fetch takes a permit, which a permanently deleted replica refuses. The erasure waits for earlier permits.
- **Cost.** Two short mutex operations per insertion.
- **Test.** `stores_no_pack_whose_validation_ends_after_a_purge` in `crates/cluster`.
