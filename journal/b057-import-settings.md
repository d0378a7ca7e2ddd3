# B57: imports and restores got settings wrong (open in part)

- **Finder:** an independent tester (a model).
- **Symptom:** the default branch was the guess of `git clone`, a repeated import ignored other settings, and a restore dropped `max_stored_size`.
- **Cause:** the import never asked the source for its `HEAD`, and the metadata lacked the limit.
- **Fix:** `git ls-remote --symref` selects the branch, the shortcut for equal refs compares the settings too, and the export stores the limit.
- **Open:** `--overwrite` fails with a clear message if the default branch differs, because the API cannot change it.
- **Cost:** one more `ls-remote` for a new repository. A source with an unborn `HEAD` is cloned on every run.
- **Test:** `backups::import_selects_the_documented_default_branch_and_reports_another`, `backups::restores_ambiguous_names_replace_refs_and_the_size_limit`.
- **Regression, found by an independent tester (a model) and fixed:** a restore that printed `unchanged` set a removed limit again. It now fails without `--overwrite`.
