# B958: a secret stays in release 0.7.0's export of a purged fork

- **Status:** fixed. It was a remainder of [B921](b921-secret-stays-in-export-of-purged-fork.md).
- **Finder:** an independent tester (a model).
- **Symptom:** Neither an erasure nor the search in "Remove a leaked secret" named a purged fork that only release 0.7.0 had exported. A restore served the secret again.
- **Cause:** That manifest has no `origin_id`, and the erasure dropped the purged relatives that it found.
- **Fix:** An erasure returns their ids as `purged_relative_ids`, and step 5 searches for those too.
- **Limit:** Another cluster does not know the fork, as in [B503](b503-erasure-names-no-relative.md).
- **Cost:** The answer has 27 bytes for each relative that was ever purged.
- **Test:** `forks::erasure_returns_the_id_of_a_purged_fork`.
