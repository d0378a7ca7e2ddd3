# B485: forks of old commits took memory outside the budget

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Concurrent forks of commits inside a segment of 60,000 commits added 205 MiB per node, with a budget of 128 MiB and a cache of 32 MiB.
- **Cause:** Each fork walked the whole segment twice, to plan a packing and to count the segments that it can link. Each walk had a cache of up to 128 MiB.
- **Fix:** The packing needs no walk inside a segment, and the count none inside the first. The walks have a cache of 2 MiB, and a node runs one at a time inside segments. The same script added 115 and 130 MiB in two runs.
- **Cost:** Forks of commits inside later segments wait for each other's walks. One list of a segment's commits per node stays outside the budget.
- **Tests:** `forks::concurrent_forks_inside_a_segment_keep_no_cache_of_its_commits`.
