# B471: an archive obeyed an attribute after a byte order mark

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A file that `git archive` keeps was omitted.
- **Cause:** `gix-attributes` skips the mark, as Git does in a working tree but not in a blob. Git also ends a blob at a NUL, and ignores lines of 2,048 bytes or more.
- **Fix:** The archive parses line by line, with those three rules.
- **Cost:** None.
- **Tests:** `refquorum-git`, `archives::ignores_the_lines_of_attributes_that_git_ignores` and `agrees_with_git_on_mutated_attributes`.
