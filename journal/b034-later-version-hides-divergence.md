# B34: a later version hid a divergence

- **Finder:** an independent tester (a model).
- **Symptom:** one majority of version 0.1.0 acknowledged A, another B and then C. After the upgrade all nodes answered C, and nothing was reported.
- **Cause:** replicas compare only current registers of equal version.
- **Fix:** each node compares its history entries of version 0.1.0 with its four peers once, in the background. Two oids for one version stop the
  repository as any divergence does, and both are logged. A check before each merge would miss what 0.1.0 or format 3 has already merged.
- **First attempt:** the comparison alone lost a race. The merge after an unverified start replaced each entry with the earliest of its version, so it
  now keeps a contradicting one. A cluster that has merged under format 3 may have lost that proof.
- **Regression on the way:** a node that a recovery had excluded sent its obsolete history, and stopped a healthy repository. Both nodes must now vote in one epoch.
- **Still open:** the repository answers C until the comparison reaches it. The history after the resolution lists one value for that version, so it can
  show a change from A to C.
- **No fix:** an entry of 0.1.0 has no transaction id, has a guessed version for a deletion, and looks the same for an applied update as for a catch-up
  over several. A pair with a deletion or with different versions therefore leaves entries that a correct run also leaves, and an expired pair leaves none.
- **Cost:** one scan of each node's history. A repository with such a pair is refused until an operator resolves it.
- **Tests:** `divergence::finds_a_divergence_that_a_later_version_has_replaced`, and for the receiver's epoch check
  `history_comparison::tests::compares_only_changes_from_the_voting_epoch`.
