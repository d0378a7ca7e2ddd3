# B850: a source that undid its landed edit got a false conflict across a rename

- **Status:** fixed. The fix of B411 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** The branch has renamed a file. A source with the former name adds a line and lands. Its next commit removes the line, and got 409.
- **Cause:** The rename, after which the new path lacks the line, counted as an earlier removal.
- **Fix:** A commit that renames a file is compared with the file's old path. The search then continues at that path, which closes the gap that B663 describes, and [B975](b975-undone-edit-under-former-name.md).
- **Failed attempt:** With a search for renames for each commit of the source, a rebase across the move of 6,000 files exceeded `max_landing_cost` at 62 commits, where 100 had landed. The commits now share that search.
- **Cost:** A change across a rename keeps one more search for renames in memory per renaming commit, and each of its commits has one more search for similar commits.
- **Tests:** `merge::landed_commits::applies_the_revert_of_a_commit_that_has_landed_across_renames` and `merge::limits::rebases_many_commits_across_the_move_of_a_large_directory`.
