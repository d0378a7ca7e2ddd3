# B236: the second of two concurrent renames got 409 in place of 404

- **Finder:** an independent tester (a model), by a check of recorded requests.
- **Symptom:** of two renames of `a` to `b`, one got 200 and the other `repository_exists`, although the two names never existed together.
- **Cause:** the rename read the source and then the destination, and did not read the source again before that rejection.
- **Fix:** it reads the source again, and rejects only if the same repository has kept that name.
- **Cost:** one more resolution of a name, in a rename that gets 409.
- **Test:** `deletion::second_of_two_concurrent_renames_finds_no_source`.
