# B462: an empty page omitted an acknowledged commit after a restart of all nodes

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** All nodes were killed directly after a commit. The first read of the cluster's feed was empty, and the next one had the event.
- **Cause:** Only votes were left of the commit. Their settlement began with the first read of a log, which did not wait for it.
- **Fix:** A node reports whether it has recently settled its votes in the current epochs. The end of the feed needs that of a majority of every group. After 5 s without it, the page is empty and lacks `is_end`.
- **Incomplete first fix:** A long poll of a repository's feed still had `is_end` without the commit, because it settled no votes. It now reads all refs after a wait without events. Reading them before each wait would delay every page of a busy feed.
- **Rejected option, not measured:** Settling at each start would scan all repositories also in a cluster without consumers, and would still race with the first read. A 503 would let one undecidable vote stop the long polls of the whole cluster.
- **Cost:** The first empty page after a start, a seat move or 10 minutes without a consumer waits for the search, which starts within 0.5 s. An empty long poll of a repository takes one more read, of all refs.
- **Tests:** The simulated sequences `first_empty_page_after_a_restart_follows_the_update_of_which_only_votes_are_left` and `first_empty_long_poll_of_a_repository_follows_the_update_of_which_only_votes_are_left`.
