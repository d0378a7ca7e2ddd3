# B272: an excluded node saved a value whose erasure had been repeated

- **Status:** fixed, from cluster version 8 on.
- **Finder:** an independent tester (a model).
- **Symptom:** The first erasure had a replica down or was interrupted, or 70,000 later entries preceded it. A later excluded node wrote the secret into its bundle.
- **Cause:** The coordinator kept the newest 65,536 history entries in memory, and the first attempt purged them.
- **Fix:** Before the purge of the history, three voters copy their entries to rows on disk. After its collection, each keeps the newest 512 whose objects are removed. Every attempt records those of all voters, unless a recovery lies between. The voters then delete the recorded rows.
  A voter stores the rows only if four times their size fits above its watermark. Otherwise the coordinator keeps its newest 65,536 entries in memory.
- **Second fix:** The 512 values did not cover larger erasures, or entries that had expired. A successful erasure with a retention of 0 now writes its count and the group's recovery to `refs/.confirmed-erasures`, after all members have confirmed their completeness.
  Data of the same recovery with a lower count gets no bundle. [B254](b254-excluded-bundles-and-erasure.md) rejected this rule, because every source may be damaged. The member now first reads all values, and a reversion discards the record ([B445](b445-bundle-omits-only-intact-parent.md)).
- **Failed attempts:** The rows could first use 3/4 of the disk reserve. With 30,000 entries on full disks of 256 MiB, the compaction of the index then failed, and the nodes exited.
  The rows of recorded values also stayed, with their ref names and oids.
- **Rejected option:** A register cannot hold the candidates, because nearly all stay reachable and only the collection shows which.
- **Cost:** An erasure writes and deletes one row per history entry on each voter, sends up to four more requests to each, and commits one more transaction. The excluded node sends one more request per differing repository.
- **Limits:** Only the 512 values cover an erasure with a retention above 0, one before cluster version 8, and data that an earlier recovery has excluded.
  A recovery that loses the record loses the proof, and the bundle is then saved and reported.
- **Tests:** `bundle_omits_a_value_whose_entry_was_purged_before_the_erasure`, `bundle_keeps_a_lost_update_after_a_confirmed_erasure`, `sequences::excluded_bundles::bundle_omits_a_value_whose_first_erasure_has_missed_a_replica`, `erasure_candidates::tests::stores_no_candidate_unless_all_fit_above_the_watermark`,
  `erased_refs::tests::erasure_leaves_no_candidate_of_a_recorded_value`, `history::tests::records_an_erased_value_that_no_voter_has_stored_as_a_candidate`.
