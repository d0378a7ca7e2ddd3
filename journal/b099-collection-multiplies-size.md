# B99: a collection multiplied the stored size (open, partly fixed)

- **Finder:** an independent tester (a model).
- **Symptom:** 150 deltas of a removed 1 MiB base became 150 MiB.
- **Cause:** each live delta of a removed base was stored whole, in both tiers.
- **Fix:** one is stored whole, and its siblings as deltas against it.
- **Open:** an independent tester (a model) still turned 1 MiB into 14 to 61 MiB. Packs group the siblings by their direct base, which differs between squashed
  branches, and keep the first sibling as the base even if no delta against it is small. The young tier keeps one base per chain root, which fails for siblings that share different parts.
- **Cost:** one delta computation per sibling.
- **Test:** `full_disks::collection_stores_one_whole_object_for_the_deltas_of_a_removed_base`.
