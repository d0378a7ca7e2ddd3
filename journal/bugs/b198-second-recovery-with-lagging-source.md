# B198: a recovery from a damaged source and a lagging full one needed a second command

- **Finder:** an independent tester (a model).
- **Symptom:** `cluster recover --accept-data-loss` verified a repository and succeeded, but the repository stayed unreadable until a second recovery.
- **Cause:** only the sources that knew of a damaged or absent object were checked. The full source asked the other one about its own absent values, which did not include
  the damaged value of a push that it had missed.
- **Fix:** if one source lists a repository, all of its sources are checked.
- **Rejected:** verifying every repository. The recovery would wait for a read of all data of its sources. If no source knows of any damage in a repository, the copies
  still find it first, and the operator repeats the command, as for [B105](b105-recovery-with-damaged-object.md).
- **Cost:** each source reads all objects of such a repository, twice with `--accept-data-loss`.
- **Test:** `disk_space::one_recovery_undoes_a_damaged_push_that_a_full_source_has_missed`.
