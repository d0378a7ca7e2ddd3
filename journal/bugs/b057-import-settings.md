# B57: imports and restores got settings wrong

- **Finder:** an independent tester (a model).
- **Symptom:** the default branch was the guess of `git clone`, a repeated import ignored other settings, and a restore dropped `max_stored_size`.
- **Cause:** the import never asked the source for its `HEAD`, and the metadata lacked the limit.
- **Fix:** `git ls-remote --symref` selects the branch, the shortcut for equal refs compares the settings too, and the export stores the limit.
- **Second fix (also B133, case 2):** `--overwrite` failed if the default branch differed or had to be deleted, because nothing could change it. `PATCH` now stores a default branch in the root's settings. A request opens the repository with that of the local root, and every read and update compares it like the name, so a lagging replica repeats the request. The import changes it before its deletions, to the absent branch `import-staging-N` while it deletes the default branch itself. This adds a stored field that must be obeyed. An export repeats its clone if the default branch has changed meanwhile, because a reviewer (a model) got the old branch with the new refs. Tests: `default_branch::*`.
- **Cost:** one more `ls-remote` for a new repository. A source with an unborn `HEAD` is cloned on every run.
- **Test:** `backups::import_selects_the_documented_default_branch_and_reports_another`, `backups::restores_ambiguous_names_replace_refs_and_the_size_limit`.
- **Regression, found by an independent tester (a model) and fixed:** a restore that printed `unchanged` set a removed limit again. It now fails without `--overwrite`.
