# B700: an unknown value of `text` hid the attribute `crlf`

- **Status:** fixed.
- **Finder:** a developer (a model), while fixing B482.
- **Symptom:** With `text=other -crlf eol=crlf`, an archive converted line ends that Git keeps.
- **Cause:** Git falls back to `crlf` for any value of `text` other than `auto` and `input`. The archive did so only if `text` was unspecified.
- **Fix:** The archive has the rule of Git.
- **Cost:** None.
- **Tests:** `refquorum-git`, `archives::agrees_with_git_on_random_attributes_and_contents`.
