# B663: a rebase across a rename gets a false conflict

- **Status:** open. The fix of B411 causes it; release 0.7.0 lands the change.
- **Finder:** an independent tester (a model).
- **Symptom:** The source adds a line and then removes it, and the branch has only renamed the file. The landing gets 409.
- **Cause:** From the code: `check_renamed_edits` takes the rename, after which the new path exists without the line, for an earlier removal.
- **Workaround:** Rebase on the client.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
