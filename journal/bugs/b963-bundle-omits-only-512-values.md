# B963: a bundle of excluded data omits only the last 512 erased values

- **Status:** open, without an attempt, before cluster version 8, after an erasure with a retention above 0, and if an earlier recovery lies between the data and the erasure.
- **Finder:** a review of the code (by a model), as a limit of [B254](b254-excluded-bundles-and-erasure.md).
- **Symptom:** A node starts from an image that a recovery has excluded, and saves an erased value in its bundle. The log, an alert and each later erasure report that bundle.
- **Cause:** The register `refs/.erased-values` has 512 hashes. A value without one may be an update that only that node has.
- **Rejected option:** A larger register only moves the bound, and counts toward `max_refs_size`.
- **Possible fix:** A replicated table of all hashes, which never expires.
- **Tests:** the expected failure `excluded_bundles::bundle_omits_a_value_that_precedes_512_erased_ones_at_cluster_version_7`. The same sequence passes at version 8.
