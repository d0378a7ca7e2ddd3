# B107: one divergence blocked every listing, export and verification

- **Finder:** an independent tester (a model).
- **Cause:** a listing resolves each name, and failed as a whole if the catalog entry or the repository of one had diverged.
- **Fix:** such a name is listed with a null id. The commands then fail for it alone.
- **Found while fixing:** requests for a diverged name used the node's cached or local entry, which the repository of that side validates. So the
  nodes served two repositories under one name, and a cache outlived the resolution. A node now reads the catalog for every name that has ever diverged on it.
  A node without a seat in the name's group, which holds a repository only after a rename, can still use an entry that it cached before the divergence was found.
- **Cost:** a diverged name is listed even if both sides have deleted it. Each request for a name that has diverged takes two more reads, also after the resolution.
- **Tests:** `divergence::lists_and_exports_the_other_repositories_during_a_divergence`, `divergence::serves_no_repository_under_a_diverged_name_and_one_after_the_resolution`.
