# B1003: a signed request can be replayed at cluster version 6

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** A node is declared lost, returns, and stops again. The first request, with its signature, declares it lost again.
- **Cause:** `run_signed_request` stores no receipt before version 7. This is a limit of [B448](b448-bugs-before-cluster-upgrade.md).
- **Options, none built:** Store the receipts on the nodes that support them, which protects a cluster without a node of 0.6.0. `cluster upgrade` ends the bug.
- **Tests:** `tests/known_bugs/admitted_0_8/signed_request_is_replayed_at_version_6.py`.
