# B632 (open): an erasure does not name some restored forks

- **Finder:** an independent tester (a model).
- **Symptom:** An erasure in a source names no relative, although a restored fork still serves the secret. Either release 0.7.0 exported the fork, or the restore found an existing repository of that name.
- **Cause:** The export of 0.7.0 has no `origin_id`, and only a creation sets it (B503).
- **Options, none tried:** A restore could add a second origin to an existing repository, and an erasure would search for all origins. For an export of 0.7.0, only a search of all repositories for the erased objects can find the fork.
- **Workaround:** Export every fork again, and restore it under an unused name.
