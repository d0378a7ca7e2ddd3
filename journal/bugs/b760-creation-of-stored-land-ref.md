# B760: the creation of an existing ref under `refs/land/` got `ok`

- **Status:** fixed. A correction of B414's fix caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** A push created `refs/land/x` with the value that it already had, and succeeded. The other refs of an atomic push committed.
- **Cause:** To let a repeated `git push --mirror` succeed, the server replaced the expected absence by the stored value.
- **Fix:** That replacement is deleted.
- **Cost:** `git push --mirror` fails for a stored ref under `refs/land/`, until the API has deleted it or the client omits it.
- **Tests:** `landing::stores_the_ref_for_a_token_that_may_write_it_unless_the_push_has_a_method`, which asserted the wrong answer before.
