# B272: an excluded node saved a value whose erasure had been repeated

- **Finder:** an independent tester (a model).
- **Symptom:** The first erasure had a replica down or was interrupted, or 70,000 later entries preceded it. A later excluded node wrote the secret into its bundle.
- **Cause:** The coordinator kept the newest 65,536 history entries in memory, and the first attempt purged them.
- **Fix:** Before the purge of the history, three voters copy their entries to rows on disk. After its collection, each keeps the newest 512 whose objects are removed. Every attempt records those of all voters, unless a recovery lies between.
- **Rejected option:** A register cannot hold the candidates, because nearly all stay reachable and only the collection shows which.
- **Cost:** An erasure writes and deletes one row per history entry on each voter, and sends two more requests to each.
- **Limits:** A bundle still has an erased value that is not among the last 512, or whose entry had expired or been purged before the first attempt.
- **Tests:** `sequences::excluded_bundles::bundle_omits_a_value_whose_first_erasure_has_missed_a_replica`.
