# B56: a rejected `--overwrite` had already deleted refs

- **Finder:** an independent tester (a model).
- **Symptom:** a renamed branch existed under neither name after a rejected push.
- **Cause:** the import deleted refs first, to avoid directory conflicts.
- **Fix:** it pushes first. The objects of a ref whose name conflicts go to a staging ref before the deletions.
- **Cost:** two more requests if names conflict.
- **Test:** `backups::rejected_overwrite_deletes_no_ref`.
- **Regression, found by an independent tester (a model) and fixed:** a repository at `max_refs_size` could not be overwritten. After that rejection the deletions come first. Test: `overwrites_a_repository_at_its_ref_limit`.
