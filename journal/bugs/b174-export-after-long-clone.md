# B174: an export failed if its clone outlasted its token

- **Finder:** an independent tester (a model), before the release.
- **Symptom:** With the nodes' clocks advanced by 7 hours during the clone, the export discarded six clones and failed with 401.
- **Cause:** The check for a changed default branch, added with the fix of B57, used the clone's token of 6 hours.
- **Fix:** It uses a new token, and compares the repository's id too.
- **Cost:** One more request per exported repository.
- **Test:** `backups::exports_a_repository_whose_clone_outlasts_its_token`.
