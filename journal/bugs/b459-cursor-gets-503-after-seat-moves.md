# B459: a cursor of the cluster's feed got 503 after seat moves

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** Repositories got commits while no consumer read the feed, and seats then moved. The cursor got one page, and then 503 from every node until a restart.
- **Cause:** A node kept the events of a removed group in memory, found no name for them, and failed the whole read of its log.
- **Fix:** `ReadEventLog` returns only the events of the groups in which the node votes, and the removal of a group removes its events from memory.
- **Rejected option, not measured:** Skipping every event without a name would lose those whose catalog entry anti-entropy has yet to copy.
- **Cost:** None.
- **Tests:** `events::tests::source_omits_the_events_of_a_group_in_which_it_does_not_vote`; the integration test `events::delivers_the_events_of_nodes_that_have_lost_other_seats`.
