# B138: a history cursor joined two repositories

Found by an independent tester (a model).

- **Symptom.** After the name got another repository between two pages, the second page listed a change between commits of both.
- **Cause.** The cursor had only a version and an oid.
- **Fix.** It has a hash of the repository id and the ref name, and a mismatch gets 422.
- **Cost.** Cursors are up to 17 characters longer.
- **Test.** `history_purges::history_rejects_the_cursor_of_another_repository_or_ref`.
