# B1032: the slow dry runs of one token delayed the large landings of its whole repository

- **Status:** fixed. The fix of B916 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** During 32 slow dry runs of a scoped token on its own branches, a one-commit landing of a large lock file on the default branch took 8 s instead of 0.4 s. With 96 it took 10 s, which is the timeout.
- **Cause:** All batches of a repository waited for its 4 permits in order of arrival.
- **Fix:** Only one batch of each token waits for the permits, and its others wait behind that one.
- **Limits:** A landing still waits for up to one build per other token, and the batches of one token stay in order of arrival.
- **Test:** `admission::tests::admits_the_large_build_of_a_token_before_the_backlog_of_another`.
