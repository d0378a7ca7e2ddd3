# B206: the revocations of two clusters failed a restore

- **Finder:** an independent tester (a model).
- **Symptom:** Two clusters exported into one directory, with over 50,000 unexpired revocations in all. The exports succeeded, but a restore got 422 before its first repository.
- **Cause:** Since [B176](b176-export-drops-revocations.md) the file has the union of the lists, and the restore was subject to the limit of one.
- **Fix:** The request with `revocations`, which a restore sends, has a limit of 150,000 entries. An export fails if the file has more unexpired ones, after it has written everything. A successful export therefore fits a new cluster.
- **Not chosen:** No limit: the list is one register, and shares 6 MB with the cluster map under the lowest `max_refs_size`. Dropping entries, which makes revoked tokens valid.
  Raising `pruned_until`, which invalidates other tokens, also new ones.
- **Cost:** A cluster with more than 50,000 restored entries rejects `token revoke` until enough have expired, as with any full list.
- **Tests:** `restored_revocations::restores_the_revocations_of_two_clusters_above_the_limit_of_one`, `restore_has_its_own_limit` in `refquorum-membership`.
