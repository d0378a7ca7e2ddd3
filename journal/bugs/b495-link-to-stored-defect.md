# B495: an ordinary token linked a stored malformed tree

- **Finder:** an independent tester (a model).
- **Symptom:** With `allow_fsck_errors`, a token that may only land linked an imported tree with `.git`, and no clone could check out `main`.
- **Cause:** The validation of a pack assumes that stored objects are valid. The audit of new values ran only for repositories of 0.3.0 or earlier.
- **Fix:** With that setting, each update other than an import runs the audit: of the commits that it adds, and of the difference between the old and the new tree of each ref. The second part covers a reset, and a commit whose parent has the defect. A ref transaction of an admin is exempt, so that any stored value can be restored.
- **Rejected options, none measured:** A check of only the links of a pack misses a fast-forward or a reset. A check of the whole new tree rejects every push beside an imported defect.
- **Cost:** Not timed. An update of such a repository compares its trees on a blocking thread, within its two round trips. An ordinary token can no longer reset a ref to a commit with a malformed tree.
- **Tests:** `malformed_history::ordinary_token_links_no_stored_defect`.
