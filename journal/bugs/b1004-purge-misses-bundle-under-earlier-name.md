# B1004: a repeated purge misses a bundle under an earlier name

- **Status:** open. No exact fix exists for a lost rename. The case of cluster version 6 had no attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** A recovery has lost the rename and the purge of a repository, and an excluded node saves it under its first name. The repeated purge of the last name answers 404.
- **Cause:** `check_bundles_of_name` finds such a bundle only by the `purged-ids` of the name. The recovery has lost that register, and cluster version 6 never writes it. The script shows the first case, which is a remainder of [B506](b506-purge-ignores-stopped-node.md).
- **Why no exact fix exists:** All surviving disks precede the rename, so none has the last name. They equal those of a cluster in which that name never existed, and in which the bundle is the only copy of a repository that nobody has purged. Each rule gives both clusters the same answer.
- **Rejected option, not built:** To name every bundle whose repository the cluster lacks. The purge of any absent name would then fail until the only copies of unrelated repositories are deleted, and show their names to a service token of another owner. A 404 would still prove nothing: if the recovery has lost only the rename and the purge, the repository itself exists under its first name.
- **Remedy:** After a recovery, purge each earlier name too.
- **Tests:** `tests/known_bugs/admitted_0_8/purge_misses_bundle_under_earlier_name.py`.
