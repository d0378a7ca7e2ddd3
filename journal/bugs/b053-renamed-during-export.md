# B53: an export omitted a repository that was renamed meanwhile

- **Finder:** an independent tester (a model).
- **Symptom:** the old name was `absent`, the new one was never exported, and the exit status was 0.
- **Cause:** the export listed the names once.
- **Fix:** listings carry ids. The export lists the names and then the renamed repositories by id, which [together are complete](b014-listing-during-rename.md). It lists again after a pass until every id of its first listing that still exists has files. Later listings add no new repositories, so constant creations cannot keep it running. It fails after ten listings.
- **Failed attempt:** two sorted listings missed a repository that was renamed into an earlier page during both.
- **Found by a reviewer (a model):** a repository still counted as exported after another had replaced its files and was then renamed. A name that turns out absent now covers no repository (`backups::exports_a_repository_again_whose_files_a_renamed_one_has_replaced`).
- **Cost:** each listing scans all ids on every node, and reads the root of each renamed repository.
- **Test:** `backups::exports_repositories_that_are_renamed_or_swapped_during_the_run`, `complete_listings::exports_and_lists_a_repository_that_is_renamed_into_an_earlier_page_of_every_listing`.
