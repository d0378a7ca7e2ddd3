# B534: the cluster's feed was refused only after 3 s

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** With three replicas of one group down, `GET /events` got its 503 after 3.0 to 3.2 s.
- **Cause:** A refresh waited 3 s for a majority, however long the nodes had been unresponsive.
- **Fix:** It waits 1.5 s, or 0.5 s if a group has no responsive majority. The wait for a cursor's map also takes 1.5 s.
- **Rejected option, not measured:** The 3 s of a long poll remain, so that a seat move does not end it.
- **Cost:** A source that needs over 1.5 s to adopt a map can cause a 503.
- **Tests:** The simulated sequence `refuses_the_cluster_feed_within_two_seconds_without_the_majority_of_one_group`.
