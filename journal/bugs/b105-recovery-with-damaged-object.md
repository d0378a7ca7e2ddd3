# B105: a recovery from a source with a damaged object never settled

- **Finder:** an independent tester (a model).
- **Symptom:** the repository could be neither read nor purged. Seed 910000196 of the whole-node simulation showed it too.
- **Cause:** a copy imports all refs or none, and no node could supply one object.
- **Fix:** `cluster recover` has each source verify and repair the repositories that have known damage and no majority. It reports the refs that stay unreadable. With `--accept-data-loss`, the source returns them to their latest readable value, and drops unreadable votes and history.
- **Follow-up:** a new seed left a ref undecided after a reversion. A vote that has read a reverted version can never be decided, so it is now dropped too (`reversion_discards_the_votes_that_have_read_the_reverted_version`).
- **Half of a push:** only the unreadable refs were reverted. The report now lists the other refs that still have a value of an undone transaction, found by its id or by the
  time and version of its entries, and the command needs `--related-refs keep` or `revert`. Always reverting would delete the intact branches of a push without `--atomic`. A ref that a later
  push has replaced keeps that value, and so does one whose previous value has expired. See `damaged_objects::recovery_reverts_a_whole_push_only_if_the_operator_selects_that`.
- **Regression on the way:** a source that had caught up on the push lacked its entries, and deleted the related ref, as a reviewer (a model) showed. A readable ref is no longer reverted
  across a gap, and an unreadable one returns to the last value before it; see `reverts_only_an_unreadable_ref_across_a_gap_in_the_history`.
  A ref that the push deleted also returns after a rename or tombstone purge (B169); see `restores_a_deleted_ref_whose_tombstone_is_dropped`.
- **No report:** if every source had lost a repository, a further recovery emptied it without a word. The report now has `absent_repository_count`.
- **Speed:** one request per peer and damaged object made the command take 131 s for 2,000 objects. A repair now asks each peer about 1,024 at once.
- **Rejected:** a tombstone under a higher version, which could hide or diverge from a readable value of another source.
- **Cost:** if only the copies reveal the damage, the operator runs the command a second time. The command has no timeout any more. Four new peer requests.
- **Test:** `damaged_objects::recovery_reverts_only_the_refs_that_no_source_can_read`.
