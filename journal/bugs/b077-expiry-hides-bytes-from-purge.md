# B77: an expiry hid bytes from later purges

Found by an independent tester (a model).

- **Symptom.** A purge left the bytes of the name's expired repository, and could not be repeated for an older one whose erasure had failed.
- **Cause.** An expiry replaced the root by `Deleted`, which has no record and no link to the predecessor.
- **Fix.** An expiry writes the state `Purged`, which keeps both until a purge has erased the bytes.
- **Rejected.** An erasure at each expiry would overwrite the log of every node for each routine deletion.
- **Limit.** No record leads to a repository that expired under format 3 or earlier.
- **Cost.** An expired repository keeps its record and its catalog entry, and a purge reads each record of the name. A purge of a name with only expired repositories answers 204 instead of 404.
- **Test.** `erasure_races::purge_erases_an_expired_repository_and_its_predecessor`.
