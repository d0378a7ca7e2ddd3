# B105: a recovery from a source with a damaged object never settled

- **Finder:** an independent tester (a model).
- **Symptom:** the repository could be neither read nor purged. Seed 910000196 of the whole-node simulation showed it too.
- **Cause:** a copy imports all refs or none, and no node could supply one object.
- **Fix:** `cluster recover` has each source verify and repair the repositories that have known damage and no majority. It reports the refs that stay unreadable. With `--accept-data-loss`, the source returns them to their latest readable value, and drops unreadable votes and history.
- **Follow-up:** a new seed left a ref undecided after a reversion. A vote that has read a reverted version can never be decided, so it is now dropped too (`reversion_discards_the_votes_that_have_read_the_reverted_version`).
- **Rejected:** a tombstone under a higher version, which could hide or diverge from a readable value of another source.
- **Cost:** if only the copies reveal the damage, the operator runs the command a second time. The command has no timeout any more. Three new peer requests.
- **Test:** `damaged_objects::recovery_reverts_only_the_refs_that_no_source_can_read`.
