# B54: a successful export could not be restored

- **Finder:** an independent tester (a model).
- **Symptom:** a history that six pushes had built exceeded `max_expanded_size` as one push. Data from 0.1.0 that today's checks reject was exported without a word.
- **Cause:** the restore divided its work only by refs, and the export ignored what a restore checks.
- **Fix:** a push that exceeds a limit on its total is halved by refs, then at the middle commit in topological order, and at last sent without deltas. Staging refs hold the parts, so no real ref shows an intermediate value. An export of unclonable refs writes its bundle and fails, and the restore has `--skip-invalid-refs`.
- **Rejected:** letting a restore skip the object checks, which would store what the audit exists to remove. A ref with a defective object therefore needs a rewrite before it can be restored.
- **Left:** the export learns of defective objects from the replica's audit, which a rebuilt node lacks (B58).
- **Cost:** the rejected attempts are wasted: the 600 edits of the original case took 67 s to build and restore on a development build. An export now fails for a repository with unclonable refs.
- **Test:** `backups::restores_a_repository_that_exceeds_the_limits_of_one_push`.
- **Failed attempt:** `git rev-list --bisect` chose the commit at first. An independent tester (a model) showed that it reads `refs/bisect/*` of the repository.
