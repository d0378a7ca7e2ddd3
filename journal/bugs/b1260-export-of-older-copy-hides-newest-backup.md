# B1260: the export of an older copy hides the newest backup

- **Status:** fixed. The fix of [B1111](b1111-restore-duplicates-restored-and-renamed-repository.md) caused it, so no release has it.
- **Finder:** an independent tester (a model), by reading the code.
- **Symptom:** An older generation is restored into a new cluster, renamed and exported. A restore then succeeded without the repository, although only its newest generation had the later commits.
- **Cause:** The export of any repository that is restored from the same id made every generation of that id obsolete.
- **Fix:** The checkpoint has 48 bits for the hash of the id, and 16 for that of the generation's `completed_at`. A generation without a rename in its tombstone becomes obsolete only if both match.
- **Limit:** One in 65,536 pairs of generations has the same hash. After a rollback into a new cluster, and a rename before the next export, a restore creates both names.
- **Test:** `former_names::export_of_an_older_copy_hides_no_later_generation`.
