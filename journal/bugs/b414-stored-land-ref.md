# B414: a stored ref under `refs/land/` made Git skip a landing

- **Finder:** an independent tester (a model).
- **Symptom:** After "stored, not landed", the recommended push printed "Everything up-to-date", and other landings were not fast-forwards.
- **Cause:** The push advertisement listed the stored ref, so Git sent no command.
- **Fix:** The advertisement lists such a ref [under an alias](b920-mirror-push-keeps-stored-land-ref.md).
- **Rejected options, none measured:** To reject the creation leaves the refs that are stored or imported.
- **Cost:** Git cannot update or delete such a ref. The API can.
- **Tests:** `integration`, `landing::stores_the_ref_for_a_token_that_may_write_it_unless_the_push_has_a_method`.
