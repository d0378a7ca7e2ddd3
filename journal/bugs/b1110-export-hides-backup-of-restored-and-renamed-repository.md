# B1110: an export hides the backup of a restored and renamed repository

- **Status:** fixed. It was a remainder of [B762](b762-failed-export-hides-renamed-repository.md). [B1242](b1242-export-hides-backup-after-restore-into-the-same-cluster.md) and [B1243](b1243-export-misses-rename-after-restore-by-earlier-release.md) remain.
- **Finder:** an independent tester (a model), with random sequences of restores, renames and exports.
- **Symptom:** A repository is restored into a new cluster, and renamed before its first export. Another takes its name, and only that is exported. A restore omitted the renamed one, and `prune-exports --keep 0s` deleted its only generation.
- **Cause:** The export looked for the manifest's `id` in the listing, and a restored repository has another id.
- **Fix:** A restore writes a 48-bit hash of the exported id into the first half of the import checkpoint's `refs_checksum`, which only the command line interprets. Later imports keep it, no fork inherits it, and manifests record it. Before an unrelated repository supersedes a generation of another cluster, the export searches for the repository with that hash, and writes the tombstone.
- **Rejected option:** The origin. Every fork shares it, so the export of a fork would hide the backup of a source that is not restored.
- **Cost:** The checkpoint's checksum has 64 bits instead of 128. The search runs at most once per run, with one sequential request per repository that has no export in the directory. For 3,000 such repositories, on a loaded machine with a debug build, it took 13 s, and 91 s through the far node at a round trip of 25 ms. A generation of release 0.7.0 that no later export has found unchanged counts as one of another cluster.
- **Test:** `former_names::export_follows_the_rename_of_a_restored_repository_and_not_its_relatives`.
