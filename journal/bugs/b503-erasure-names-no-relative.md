# B503: an erasure in a fork named neither its source nor its siblings

- **Status:** fixed, except for the limits.
- **Finder:** an independent tester (a model).
- **Symptom:** Nothing showed that a repository was a fork, so its relatives kept serving a secret. No erasure named a restored fork.
- **Cause:** The search followed only descendants, and an export did not record the sources.
- **Fix:** An erasure searches for the origin, which is the first of the sources. `GET /REPO` and exports have it as `origin_id`, and a restore stores it as the only source of the repository that it creates. The new names are in fields of their own, because a program may purge each of `forks`.
- **Second fix:** A restore into an existing repository appends the exported origin to its sources, and an erasure searches for all origins of a repository. Exports carry them.
- **Failed attempt, found by a second tester:** A restored repository counted as a fork of its origin, so the purge of a deleted repository listed its restored successor in `forks`. A restore now stores the origin twice, which marks it as no fork.
- **Rejected option:** A search of all repositories for the erased objects would also find copies by pushes, but a repeated erasure no longer knows those objects.
- **Cost:** From cluster version 8 on, an erasure reads one register of every repository of the cluster, and needs a majority of every group. That is not measured.
- **Third fix:** The export of a fork by release 0.7.0 has no origin, so the restore takes the fork's id. The register of that fork outlasts its purge, so the search now repeats with the repositories that it has found, and with the origins of the origins. It scans twice if there is a relative.
- **Limits:** Another cluster lacks that register, so nothing there records the relationship. Only a search of all repositories for the erased objects could find such a fork.
- **Tests:** The expected failure is `backups_0_8/erasure_in_new_cluster_misses_restored_fork`. `forks::erasure_names_a_fork_that_was_restored_from_an_export_without_its_origin`, `forks::erasure_names_an_existing_repository_into_which_a_fork_was_restored`, `forks::erasure_names_the_forks_and_changes_none`, `purge_lists_a_restored_repository_and_its_fork_only_as_relatives` and `erasure_names_restored_relatives_and_prints_commands_that_keep_live_repositories`.
