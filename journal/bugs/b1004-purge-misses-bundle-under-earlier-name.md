# B1004: a repeated purge misses a bundle under an earlier name

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** A recovery has lost the rename and the purge of a repository, and an excluded node saves it under its first name. The repeated purge of the last name answers 404.
- **Cause:** `check_bundles_of_name` finds such a bundle only by the `purged-ids` of the name. The recovery has lost that register, and cluster version 6 never writes it. The script shows the first case, which is a remainder of [B506](b506-purge-ignores-stopped-node.md).
- **Options, none built:** Name every bundle whose repository the cluster does not have. An operator can purge each earlier name too.
- **Tests:** `tests/known_bugs/admitted_0_8/purge_misses_bundle_under_earlier_name.py`.
