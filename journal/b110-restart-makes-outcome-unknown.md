# B110: A rolling restart gave catalog writes an unknown outcome

- **Finder:** an independent tester (a model).
- **Symptom:** Creations through a running node got 504 while another node was stopping.
- **Cause:** The stopping node closed connections on which a request was in transit or in progress, and a catalog write has no claim that settles it.
- **Fix:** The sender closes each connection (see B109), so a request either gets its response or is known not to have been sent.
  Still open: a catalog write whose coordinator loses its seat in a drain. `SwapRegister` would have to settle its transaction, as a push does.
- **Cost:** That of B109.
- **Tests:** `rolling_restart::creates_repositories_without_an_unknown_outcome_while_peers_restart`.
