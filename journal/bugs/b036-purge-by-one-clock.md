# B36: one clock set the history horizon

Found by an independent tester (a model).

- **Symptom.** `gc --retention 1h` through a node whose clock was ahead erased recent history everywhere, and later erasures had no effect. With a clock behind, it dropped nothing.
- **Cause.** The horizon came from the called node's clock, and later entries were clamped to it.
- **Fix.** Horizons and transactions use the cluster time, the median of five clocks. A stored horizon of format 3 applies only to the entries of that format, and a retention of 0 purges all of those.
- **Rejected.** A purge by version needs a write of `refs`, which would stop all updates of the repository for each collection.
- **Limit.** An entry that format 3 dated in the future survives a purge with a retention above 0.
- **Cost.** Each node makes five small requests every 5 s, and before a purge. The horizon register has two more fields (disk format 4).
- **Test.** `history_purges::purge_ignores_one_wrong_clock`; `confines_a_future_horizon_of_format_3_to_the_entries_of_that_format`.
