# B456: behind a keep-alive proxy, one push committed twice

- **Finder:** an independent tester (a model).
- **Symptom:** The response to a push was lost, another client reset the branch, and libcurl resent the push, which undid the reset.
- **Cause:** The proxy kept the connection that the node closes to prevent a resend (B136).
- **Fix:** A replica remembers when it last advertised to each token. A push whose ref has not changed since then is new. Otherwise the replica reads the history, and if the token has made the same change, asks all replicas for a later advertisement. Without one, the outcome is unknown. The check uses the snapshot of the transaction. A stale push that the history has gets an unknown outcome too.
- **Failed attempts, found by a second tester:** A replica dated the last change by its own history, so one that had missed it took a new push for a resent one. It now compares the sequence of the register with that of the advertisement. The check of a stale push read only the local history, so such a replica rejected a committed push. It now asks a majority unless its history is contiguous. That check also followed the commit of the other refs, and now precedes it.
- **Rejected options:** Git echoes no nonce of the advertisement, except in a signed push. A nonce in a redirect costs every push a round trip and a warning. A receipt per push doubles the registers that a push writes, and cannot tell a resent push from a new equal one either.
- **Cost:** Counted from the code: a scan of 64 entries and a wait for the index per stale push of a Git client. A barrier and a majority read of the history if the advertisement came from another replica, or if a stale push finds a gap in those entries, as after a transaction of several refs. The loser of a race gets an unknown outcome if the winner has made the same change with the same token, because nothing tells it from a resent push. Cluster version 8.
- **Limit:** An advertisement to the same token between the reset and the resend hides the resend. So do more than 64 changes, or a purged history.
- **Options for the limit, none tried:** To refuse every repetition of a change by one token would keep its client from pushing a commit again after a reset. A nonce in a redirect identifies the advertisement, but costs every push a round trip.
- **Tests:** `idempotency::resent_push_neither_commits_again_nor_is_rejected`, `resent_push_with_a_stale_ref_commits_no_other_ref`, `replica_that_missed_changes_tells_a_resent_push_from_a_new_one` and `git_repeats_a_push_after_a_reset_of_several_refs`.
