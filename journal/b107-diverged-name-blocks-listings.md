# B107: one divergence blocked every listing, export and verification

- **Finder:** an independent tester (a model).
- **Cause:** a listing resolves each name, and failed as a whole if the catalog entry or the repository of one had diverged.
- **Fix:** such a name is listed with a null id. The commands then fail for it alone.
- **Cost:** a diverged name is listed even if both sides have deleted it.
- **Test:** `divergence::lists_and_exports_the_other_repositories_during_a_divergence`.
