# B34: a later version hid a divergence

- **Status:** fixed for sides with one version. Given up for the others, because no fix is possible.
- **Finder:** an independent tester (a model).
- **Symptom:** one majority of version 0.1.0 acknowledged A, another B and then C. After the upgrade all nodes answered C, and nothing was reported.
- **Cause:** replicas compare only current registers of equal version.
- **Fix:** each node compares its history entries of version 0.1.0 with its four peers once, in the background. Two oids for one version stop the
  repository as any divergence does, and both are logged. A check before each merge would miss what 0.1.0 or format 3 has already merged.
- **First attempt:** the comparison alone lost a race. The merge after an unverified start replaced each entry with the earliest of its version, so it
  now keeps a contradicting one. A cluster that has merged under format 3 may have lost that proof.
- **Regression on the way:** a node that a recovery had excluded sent its obsolete history, and stopped a healthy repository. Both nodes must now vote in one epoch.
- **False change:** a listing kept one entry per version and joined it to the next, so it showed A to C. It now keeps the entries of both sides, and takes the
  new value from the entry itself. The entry of a resolution no longer hides one of 0.1.0. A rebuilt seat stores only one side, because the two share a key.
- **Merged sides:** if 0.1.0 ran on, the discarded side recorded A to C, and can be three replicas. The resolution now gives every replica an exact entry for B to C.
  A ref that an earlier release has resolved gets no such entry, and lists A to C from those three until the entries expire.
- **Failed attempt, for sides with different versions:** the listing omitted a change whose earliest entry starts from a value that the ref had lost before. That removed the false A to B, but also
  an acknowledged change of a correct history, as a reviewer (a model) showed: a lagging replica with a slow clock has the earliest entry, and the merge after the upgrade gives it to all. Both runs then leave
  base to A and base to B on every disk, so no listing can be right for both. It was undone, with a change of `splits_the_merged_changes_of_the_first_release` that had hidden this.
- **Not changed:** the repository answers C until the comparison reaches it. C is the latest acknowledged value, and the resolution keeps it. A refusal until
  then would stop every repository of 0.1.0 while one node is down.
- **Given up, because a correct run leaves the same entries:** these divergences are not found, and the history joins their sides. an entry of 0.1.0 has no transaction id, and looks the same for an applied update as for a catch-up.
  - One side sets A at version 2, and the other deletes the ref and later creates it again. A replica that misses A and its deletion, and merges after a tombstone
    purge, also records a deletion at version 2, because 0.1.0 guessed that version.
  - One side sets A at version 2, and the other B at version 5, so three replicas record the old value as B's predecessor. They also do so if A was correctly replaced
    by B, two of them lagged, and the third was restored afterwards. Only unsynchronized clocks tell these runs apart.
  - An expired pair leaves no entry.
- **Conclusion:** an independent review (a model) found that argument sound. No new format restores the missing ids. Ending the upgrades from 0.1.0, or marking all its entries as unverified, would repair no answer, and neither was done.
  The expected failure is `upgrades/history_joins_divergence_with_different_versions`.
- **Cost:** one scan of each node's history. A repository with such a pair is refused until an operator resolves it.
- **Tests:** `divergence::tests::resolution_corrects_the_history_of_the_discarded_side` and
  `divergence::tests::lists_the_changes_of_both_sides_and_joins_none_across_them` in `crates/cluster`, `divergence::finds_a_divergence_that_a_later_version_has_replaced`, and for the receiver's epoch check
  `history_comparison::tests::compares_only_changes_from_the_voting_epoch`.
