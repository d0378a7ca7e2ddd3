# B850: a source that undoes its landed edit gets a false conflict across a rename

- **Status:** open. The fix of B411 causes it, and that of B663 does not cover it; release 0.7.0 lands the change.
- **Finder:** an independent tester (a model).
- **Symptom:** The branch has renamed a file. A source with the former name adds a line and lands. Its next commit removes the line, and gets 409.
- **Cause:** From the code: `check_renamed_edits` takes the rename, after which the new path lacks the line, for an earlier removal. The tip has the line, so the exception of B663 does not apply.
- **Failed attempts:** None was made. A comparison with the old path has the gap that B663 describes.
- **Workaround:** Rebase on the client.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
