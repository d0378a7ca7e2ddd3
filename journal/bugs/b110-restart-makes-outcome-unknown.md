# B110: A rolling restart gave catalog writes an unknown outcome

- **Finder:** an independent tester (a model).
- **Symptom:** Creations through a running node got 504 while another node was stopping.
- **Cause:** The stopping node closed connections on which a request was in transit or in progress, and a catalog write has no claim that settles it.
- **Fix:** The sender closes each connection (see B109), so a request either gets its response or is known not to have been sent.
  In a drain, a coordinator that loses its seat settles the transaction of its swap through another replica, as a push does. If that has not committed, the next replica repeats the swap.
  A listing of repositories got 503 while the voters of a group were divided between two epochs. It now asks again for up to 1 s in that case.
- **Not chosen:** fixing the transaction in advance, as a push does. That of a root includes the versions of all refs, so each push would supersede it.
- **Cost:** That of B109.
- **Tests:** `rolling_restart::creates_repositories_without_an_unknown_outcome_while_peers_restart`, and in `refquorum-cluster-simulation`, `sequences::seats::drain_leaves_no_outcome_of_a_catalog_write_unknown`.
