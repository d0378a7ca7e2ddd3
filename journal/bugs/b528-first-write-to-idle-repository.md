# B528: the first write to a large idle repository was refused

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After a minute without requests, a JSON commit to a repository with 1.5 million refs got `no quorum`.
- **Cause:** A loading peer answered only a barrier with `Loading` (B112), and an endorsed write begins with a Prepare.
- **Fix:** It answers a Prepare in the same way.
- **Cost:** None.
- **Tests:** `replica_host::table::tests::update_without_a_barrier_waits_for_loading_peers`.
