# B526: a lagging replica refused a small write

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After a replica had missed a large push and a change of the settings, each write through it got `no quorum` after 1.5 s.
- **Cause:** An endorsed write has no barrier, which would have proxied it. Its Prepare waited for the catch-up.
- **Fix:** A lagging replica uses the barrier. On both paths, an update that times out before it is proposed goes to another replica if this one lags.
- **Cost:** A write that is the first to reveal the lag takes 1.5 s longer. While a replica lags, its writes need a barrier.
- **Tests:** `repository::update::lag_tests::lagging_replica_proxies_a_small_update`.
