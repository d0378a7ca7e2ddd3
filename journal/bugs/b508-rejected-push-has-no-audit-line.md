# B508: a rejected `git push` had no audit line

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A push with a revoked, expired or read-only token left no line, so the log did not show that a leaked token was still in use.
- **Cause:** The node rejects the advertisement, which was not audited, and Git sends nothing more.
- **Fix:** A failed advertisement of a push has a line if its token is validly signed.
- **Cost:** Each advertisement of a push allocates an audit record.
- **Tests:** `audit_lines::failed_advertisement_of_a_push_has_a_line`.
