# B1001: a purge misses a repository that expired on release 0.2.0

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** The purge of the name answers 404, and the log and a data file of each node keep the objects.
- **Cause:** That release replaced the root by `Deleted`, which has no record. This is the limit of [B77](b077-expiry-hides-bytes-from-purge.md).
- **Options, none built:** Erase the dead bytes of all files once after such an upgrade. In one run, creating the name again and purging it removed the bytes.
- **Tests:** `tests/known_bugs/admitted_0_8/purge_misses_repository_that_expired_on_early_release.py`.
