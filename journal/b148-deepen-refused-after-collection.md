# B148: a version 0 `--deepen` is refused after a collection (open)

- **Finder:** an independent tester (a model), while testing the fix of B42, which causes it.
- **Symptom:** 503 for up to 10 minutes, once a collection has removed a shallow commit that an earlier `--deepen` sent.
- **Cause:** the replicas record every stored shallow commit of the client, although the list names only those that a ref reaches.
- **Kept:** without the record, a clone could be corrupted, which is worse. Recording only the listed commits was not built.
- **Test:** the expected failure `clients/deepen_is_refused_after_collection`.
