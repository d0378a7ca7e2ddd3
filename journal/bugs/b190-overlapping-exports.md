# B190: An export replaced the files of a later one, and killed exports left temporary files

- **Finder:** an independent tester (a model).
- **Symptom:** Two exports into one directory exited with 0, but a restore lacked a branch that was acknowledged before the second began. Each killed export left a `.tmp` file of up to a bundle's size.
- **Cause:** The lock of an owner's directory covered only the replacement of the files, so the export with the older clone could write last. `@revocations.json` had no lock. Nothing removed temporary files.
- **Fix:** An export locks a repository's name from its first read to its last write, and the revocations likewise. Each run also has a shared lock and a marker file in `.locks/`.
  A run that starts alone and finds a marker, or no `.locks/`, removes the temporary files. These now have a prefix of their own; the old names are removed only beside an old `.lock`, because other programs use them too.
- **Not chosen:** One exclusive lock per directory, which would serialize the exports of different owners.
- **Cost:** An export waits while another exports the same repository, and fails that repository after a minute. The first export of this version, and the first after a kill, list every directory of the export.
- **Tests:** `backups::earlier_export_does_not_replace_the_files_of_an_overlapping_one`, `backups::removes_the_temporary_files_of_a_killed_export`.
- **Found by a reviewer (a model):** an export by root left `.locks/` unwritable for the directory's owner. It now gets the owner, group and mode of the export directory (`backups::every_writer_of_an_export_directory_can_take_its_locks`).
- **Found in the review of that fix (by a model):** it set the mode of any existing lock file, also through a symbolic link. Only a file or directory that the run has created is now changed, a link in place of a lock fails the export unless it appears during the run, and only names with the temporary prefix are removed from `.locks/` (`backups::export_follows_no_link_in_place_of_its_locks`).
