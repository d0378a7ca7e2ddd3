# B99: a collection multiplied the stored size

- **Finder:** an independent tester (a model).
- **Symptom:** 150 deltas of a removed 1 MiB base became 150 MiB.
- **Cause:** each live delta of a removed base was stored whole, in both tiers.
- **Fix:** one is stored whole, and its siblings as deltas against it.
- **Cost:** one delta computation per sibling.
- **Test:** `full_disks::collection_stores_one_whole_object_for_the_deltas_of_a_removed_base`.
