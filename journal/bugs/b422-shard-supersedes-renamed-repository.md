# B422: a shard superseded the only export of a renamed repository

- **Finder:** an independent tester (a model).
- **Symptom:** All shards exited with 0, but a restore had the repository under no name.
- **Cause:** Only the process that had exported a repository noticed that another one took over its name.
- **Fix:** A shard reads the ids in the generations of each of its names. It exports those that still exist, unless their current name has them. This needs no state of the run, so it also holds for a repeated shard.
- **Rejected options, none measured:** Sharding by name lets a rename between two listings hide a repository.
- **Cost:** A shard reads every manifest of its names, and lists the repositories again if one has a former id that exists.
- **Tests:** `export_generations::shard_exports_a_renamed_repository_whose_generation_it_supersedes`.
