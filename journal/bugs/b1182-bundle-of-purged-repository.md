# B1182: an excluded node's bundle has a repository whose purge the recovery has lost

- **Status:** open.
- **Finder:** a developer (a model), during the fix of [B506](b506-purge-ignores-stopped-node.md).
- **Symptom:** A purge has succeeded. A recovery then uses images from before the creation of that repository, and an excluded node returns with an image from before the purge. It saves the purged objects in a bundle.
- **Cause:** The surviving disks equal those of a cluster without that purge, where the bundle is the only copy of acknowledged updates. No rule of the nodes can tell the two apart.
- **Remedy:** A repetition of the purge gets 504 with the path of the bundle, except as in [B1004](b1004-purge-misses-bundle-under-earlier-name.md).
- **Test:** The expected failure is `sequences::excluded_bundles::bundle_omits_a_repository_whose_purge_the_recovery_has_lost`.
