# B147: a purge during the check of names misses repositories (open)

- **Finder:** an independent tester (a model), while testing the fix of B26.
- **Symptom:** after a recovery that lost a name's catalog entry, a purge of the name answered 204. The check then attached its other deleted repositories to it.
- **Cause:** the check attaches the repositories one at a time, and a purge takes the partial chain for complete. Before the fix of B26 the purge got 404.
- **Not built:** refusing purges and undeletions while any group is unchecked.
- **Test:** the expected failure `membership/name_check_restores_purged_repositories`.
