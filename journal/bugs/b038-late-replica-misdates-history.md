# B38: a late replica misdated history

Found by an independent tester (a model).

- **Symptom.** After a pause or an outage, a replica kept a purged value, and listed a change from A to C for the updates A to B to C.
- **Cause.** An entry had the time at which its replica applied or merged the update, and a listing joined whichever entries remained.
- **Fix.** Each Accept carries its coordinator's cluster time, and purges compare that. A missed value gets no entry, unless a divergence resolution replaced it. An applied entry stores its new value; any other is listed only within `retention`.
- **Failed attempt.** With background measurements only, a push in the first 200 ms of a node had no time. It now measures first.
- **Regression.** The time was first a field of the transaction. A reviewer (a model) showed that a purge then dropped an update that was built before it and committed after it. Acceptors now refuse an Accept from before their horizon, which costs such an update a further attempt; see `keeps_an_update_that_was_built_before_a_truncation` in `crates/cluster`.
- **Regression.** Times alone also failed for a retention of 0: a failed vote of a cut-off replica was dated after the purge, and so was an update through a node with a wrong clock and a stalled measurement. That retention now purges by a count; see `truncates_a_change_that_is_dated_after_the_truncation`.
- **Regression.** A replica could learn a count from a peer, and be the only source of a recovery that lost the register's write. Entries then had a higher count than the register, and the next erasure kept them. The count now has 128 bits and starts with the epoch; see `truncates_an_entry_whose_count_exceeds_that_of_the_register`. A reset of the count in memory would miss the entries from before the recovery.
- **Incomplete fix.** A lagging replica with a held ballot voted for a stale update with a count that it had just learned, which restored a purged value. An Accept now has the count from before its Prepare, which costs one Prepare per held ballot and purge; see `prepares_a_new_ballot_after_a_peer_reports_a_truncation`. A tester (a model) found both.
- **Further defects.** [purge-count.md](purge-count.md) has those that the simulation found, and the failed vote under a retention above 0.
- **Limit.** A misdated entry of format 3 cannot be recognized, because writes of a directory leave gaps in the versions too. It expires, or a retention of 0 purges it.
- **Cost.** Added fields in votes and entries (disk format 4).
- **Test.** `history_purges::purge_covers_updates_that_replicas_apply_late`, `history_omits_a_change_across_expired_entries`; `joins_no_entries_across_a_gap`.
