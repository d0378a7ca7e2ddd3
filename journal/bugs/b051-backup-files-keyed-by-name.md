# B51: backup files were keyed by name, and replaced in two steps

- **Finder:** an independent tester (a model).
- **Symptom:** a recreation, a name swap, a kill or another letter case destroyed a backup or mixed two repositories.
- **Cause:** nothing identified the repository, and the bundle and its settings were two renames.
- **Fix:** the API gives each repository's `id`. The metadata file stores it with the name and the bundle's checksum, and its replacement is the only commit point. Files of another id are first copied to `@replaced/`. An export reads through a token that is bound to one repository.
- **Rejected:** a new file name for each bundle, because the manual promises `OWNER/NAME.bundle`. Comparing the id before and after the clone, because a swap and a swap back pass that check. Moving the earlier files, because two renames are not atomic.
- **Cost:** one token request and one audit lookup per repository. `@replaced/` grows until the operator deletes it, and the first export over older files copies each changed repository there.
- **Test:** in `backups`: `keeps_the_export_of_a_repository_whose_name_is_used_again`, `export_that_is_killed_at_any_sync_leaves_the_old_or_the_new_repository`, `does_not_mix_two_names_on_a_file_system_that_ignores_letter_case`, `restores_and_then_keeps_an_export_of_the_previous_release`.
- **Regression, found by an independent tester (a model) and fixed:** the reader of each repository began again at the first URL, so eight repositories took 52 s instead of 5.6 s while that node was down. It now shares the URL index. Test: `export_tries_a_failed_url_only_once`.
