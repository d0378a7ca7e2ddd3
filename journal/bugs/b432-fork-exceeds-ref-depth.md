# B432: a fork's branch exceeded `max_ref_name_depth`

- **Finder:** an independent tester (a model).
- **Symptom:** The fork got 201, and its export could not be restored.
- **Cause:** Only ref updates checked the depth, and a fork writes its branch directly.
- **Fix:** Forks, updates and imports share `RefName::check_depth`. An export still names an existing such branch, which can be renamed.
- **Rejected options, none measured:** A check of every default branch would miss the one that a fork inherits.
- **Cost:** None.
- **Tests:** `backups::fork_creates_no_branch_that_a_restore_would_reject`.
