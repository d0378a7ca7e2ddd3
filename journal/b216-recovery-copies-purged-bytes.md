# B216: a recovery copies bytes of a purged repository from a backup (open)

- **Finder:** an independent tester (a model).
- **Symptom:** after a recovery with a backup from before a purge, the intact nodes have the replaced values of the purged repository again, and another purge answers 404.
- **Cause,** by the code: a seat copy filters the history of its sources by the horizon, but not by a purged root. An intact node has already collected for that erasure.
- **Attempts:** copying no history in `history_copy.rs` if the newest root is purged made the script pass. That change had no independent test and no full CI run, so it is not included. It does not remove bytes that were already copied.
- **Test:** `tests/known_bugs/run B216`.
