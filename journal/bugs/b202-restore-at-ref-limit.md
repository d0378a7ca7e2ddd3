# B202: a restore kept failing for a repository at `max_refs_size`

- **Finder:** a developer (a model), from a lead.
- **Symptom:** After 100 refs of a full repository had been deleted, every `repo restore --overwrite` was rejected with the limit's message.
- **Cause:** The check counted more than the exported refs: up to 2,048 tombstones that are never purged, the root and `refs/.lock`. It also rejected growth above 98% of the limit,
  which concurrent updates can pass. With more tombstones, the restore failed instead of waiting for their purge.
- **Fix:** An administrator's push with the option `import` is checked against the whole limit, without those tombstones and without 16 KiB of internal records. If such a push is rejected although the
  source's refs fit, the command deletes its staging refs and repeats the push for up to 5 minutes. It then sends 500 refs at a time, because only a rejection above 7/8 of the limit starts a purge.
- **Not chosen:** A purge of any number of tombstones after a rejection, with which clients of a full repository could block its directories repeatedly. Ignoring all tombstones, which could double the size of a seat copy's message.
- **Cost:** After an import, the registers can exceed the limit by those tombstones, at most 2.2 MB. Creations through other nodes during an import into a full repository can add up to 2%.
  An import whose room is taken by idempotency receipts fails only after the 5 minutes, until they expire.
- **Test:** `backups::restores_a_repository_that_is_exactly_at_its_ref_limit`.
