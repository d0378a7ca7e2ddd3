# B216: a recovery copies bytes of a purged repository from a backup

- **Finder:** an independent tester (a model).
- **Symptom:** after a recovery with a backup from before a purge, the intact nodes have the replaced values of the purged repository again, and another purge answers 404.
- **Cause:** a seat copy filtered the history of its sources by the horizon, but not by a purged root. An intact node has already collected for that erasure.
- **Fix:** a copy takes no history of a repository whose newest root is purged. A collection drops that history by the same rule. [B225](b225-copied-purged-bytes-survived-upgrade.md)
  erases what an earlier release has copied.
- **Cost:** none.
- **Test:** `recovery::copies_no_history_of_a_purged_repository_from_a_backup`.
