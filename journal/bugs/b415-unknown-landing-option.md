# B415: a landing ignored unknown push options

- **Finder:** an independent tester (a model).
- **Symptom:** A push with `-o dry_run=true` or a false `-o old_oid` landed.
- **Cause:** The route looked up the two options that it knows.
- **Fix:** Any other option rejects the landing.
- **Rejected options, none measured:** To obey these two would be a feature, and would leave misspelled ones ignored.
- **Cost:** A client that sends other options with a landing must drop them.
- **Tests:** `integration`, `landing::lands_pushes_by_each_method_and_rejects_only_a_conflict`.
