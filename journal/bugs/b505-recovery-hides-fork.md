# B505: after a recovery, an erasure omitted forks

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A purge after `cluster recover` omitted about 10 of 50 forks that served the secret.
- **Cause:** A replica could miss the register `fork-sources`, vote for the fork's last transaction, and be the only source of the recovery.
- **Fix:** That transaction writes the register again. From cluster version 8 on, an erasure also names the forks of its group that have no sources, as relatives.
- **Cost:** One more write in that transaction, and one more read per repository of the group in an erasure.
- **Limit:** An erasure in a fork that has already lost its sources does not name them: [B1181](b1181-erasure-in-fork-without-sources.md).
- **Tests:** `forks::tests::transaction_of_a_fork_includes_its_sources` and `erasure_names_a_fork_that_has_lost_its_sources`.
