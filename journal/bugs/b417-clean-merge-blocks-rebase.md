# B417: a clean merge commit made later rebases conflict

- **Finder:** an independent tester (a model).
- **Symptom:** After one `git pull`, an agent got conflicts in a file that only it had changed.
- **Cause:** The test for edits of a merge commit merged the whole source, which does not know the rebased copies.
- **Fix:** A merge commit has no edits if the merge of its parents gives its tree, and one that has landed is not tested. Only other merge commits need the former test.
- **Cost:** One merge per merge commit of the source.
- **Tests:** `refquorum-git`, `merge::landed_commits::rebases_a_branch_that_has_pulled_the_target`.
