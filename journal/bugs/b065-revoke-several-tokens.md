# B65: `token revoke` ignored all tokens but the first

- **Finder:** an independent tester (a model).
- **Symptom:** Exit status 0, and the second token stayed valid.
- **Cause:** It read one line.
- **Fix:** It revokes every line, continues after a failure, and then exits with 1 and the failed line numbers.
- **Cost:** None.
- **Test:** `token_validity::command_revokes_every_token_of_its_input`.
