# B507: the audit log acknowledged commits that never existed

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** The lines of a repeated keyed commit and of a dry run had oids that were never stored. A landing by push named only `refs/land/main` and its source.
- **Cause:** Each route recorded what it was about to write, and nothing corrected that.
- **Fix:** The field `no_effect` marks a dry run, a landing that the branch already had, and the repetition of a commit, a transaction, a catalog request or a signed request. A repeated commit has the oid of its receipt. Both routes of a landing record the branch and its tips.
- **Cost:** The line of a landing by push no longer has the name under `refs/land/`. The catalog reports a repetition through a task-local flag, so that the results of its operations keep their types.
- **Tests:** `audit_lines::lines_name_only_the_updates_that_have_happened`.
