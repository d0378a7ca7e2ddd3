# B143: a restore read the bundle of another repository

- **Finder:** an independent tester (a model).
- **Symptom:** with the repositories `app` and `app.bundle`, a restore filled `app` with the other one's content and exited with 0.
- **Cause:** `git clone PATH` tries `PATH.bundle` before `PATH`.
- **Fix:** a bundle is cloned through a symbolic link in an empty directory.
- **Cost:** `--work-dir` must support symbolic links.
- **Test:** `backups::restores_a_repository_beside_one_whose_name_is_that_of_its_bundle`.
