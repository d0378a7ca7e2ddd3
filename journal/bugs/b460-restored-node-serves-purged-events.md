# B460: a restored node served the events of purged repositories

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** A node was restored from a backup with seats that it had since lost. Until it had removed them, a consumer got the ref names and oids of purged repositories.
- **Cause:** The node's log included the groups that it only retained, and their outdated roots showed no purge.
- **Fix:** That of [B459](b459-cursor-gets-503-after-seat-moves.md): a node supplies no event of a group in which it does not vote.
- **Rejected option, not measured:** Removing the retained groups before the node votes would delay each restoration, and a later seat copy can reuse them.
- **Cost:** None.
- **Tests:** `events::tests::source_omits_the_events_of_a_group_in_which_it_does_not_vote`.
