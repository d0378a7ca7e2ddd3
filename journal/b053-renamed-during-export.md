# B53: an export omitted a repository that was renamed meanwhile

- **Finder:** an independent tester (a model).
- **Symptom:** the old name was `absent`, the new one was never exported, and the exit status was 0.
- **Cause:** the export listed the names once.
- **Fix:** listings carry ids. The export lists again after each pass, until every id of its first two listings that still exists has files. Later listings add no new repositories, so constant creations cannot keep it running. It fails after ten listings.
- **Left:** a listing of several pages can miss a repository that is renamed during it. The export misses one only if that happens in both first listings, or if it is renamed before its turn and again during the next listing. Closing that needs a listing in the order of ids.
- **Cost:** two listings instead of one, and a third if the second pass had work.
- **Test:** `backups::exports_repositories_that_are_renamed_or_swapped_during_the_run`.
