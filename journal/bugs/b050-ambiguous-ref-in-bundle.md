# B50: an ambiguous branch name replaced a good backup

- **Finder:** an independent tester (a model).
- **Symptom:** with the branch `refs/heads/refs/heads/main`, the export installed a bundle without `main`, which restored with exit status 0.
- **Cause:** `git bundle create --all` omits ambiguous names, and the bundle was checked only after its installation.
- **Fix:** `core.warnAmbiguousRefs=false`, and the check comes before the installation. A bundle that the bug has already written has no checksum, so the next export replaces it.
- **Cost:** none.
- **Test:** `backups::restores_ambiguous_names_replace_refs_and_the_size_limit`.
