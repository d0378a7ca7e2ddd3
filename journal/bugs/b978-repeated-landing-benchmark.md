# B978: a repeated `bench land` reported wrong answers

- **Status:** fixed.
- **Finder:** a model.
- **Symptom:** A second run with the same `--seed` and `--reuse` on one cluster reported a rejection for each change of the first.
- **Cause:** It pushed the same commits after a reset of the branch. Their receipts made them repetitions, which the cluster rightly rejected.
- **Fix:** The commit messages differ between runs. The files still follow from the seed.
- **Tests:** The integration test `bench::landing_runs_twice_with_one_seed_on_one_cluster`.
