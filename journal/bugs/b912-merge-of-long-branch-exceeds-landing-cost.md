# B912: a merge or squash of a long branch exceeded `max_landing_cost`

- **Status:** fixed. No release had it.
- **Finder:** an independent tester (a model).
- **Symptom:** 150 commits that each changed 5 of the 20,000 lines of a file got a final 422, although one file merge gives the result.
- **Cause:** The search for an omitted revert merged each commit's edit with the final version, whose diff has the hunks of all commits. The line hashes of each commit put both versions into hash tables. After an earlier landing, a trial rebase merged each commit too.
- **Fix:** A linear scan finds the changed regions of two versions, and only those are diffed and counted. An edit is merged only if the branch has removed a pair of lines that it adds, or the reverse. The trial rebase runs only if the checks of [B913](b913-squash-after-landing-conflicts-in-undone-edit.md) fail.
- **Cost:** Each version is still read, because any of them may undo an edit of the branch. The limit is therefore linear in their total size. 1,000 such commits land, in about 4 s of a debug build.
- **Test:** `merge::limits::squashes_many_commits_of_a_large_file_that_the_branch_has_changed`. `merge::landed_commits::rejects_a_squash_that_would_omit_a_revert_between_repeated_lines` shows why the filter uses hunks and not counts of pairs.
