# B1183: a purge misses a deleted repository that an early recovery has renamed

- **Status:** open, for the recoveries of releases before 0.5.0.
- **Finder:** an independent reader (a model), as [an admitted case](admitted-cases.md). It is the stored state of [B170](b170-recovery-splits-deleted-repositories.md).
- **Symptom:** The purge of `NAME` succeeds, and keeps the objects of a repository that was deleted under that name and is now `NAME-recovered-HASH`.
- **Cause:** Nothing stored tells that repository from a live one that got a substitute name, and that an operator then deleted. A purge of `NAME` must keep the latter.
- **Remedy:** Purge the substitute name, which the log of the recovery has.
- **Test:** The expected failure is `name_repair::tests::purge_reaches_a_deleted_repository_with_a_substitute_name`. It writes the substitute name itself. No early release was run.
