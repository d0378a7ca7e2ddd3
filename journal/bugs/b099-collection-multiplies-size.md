# B99: a collection multiplied the stored size

- **Finder:** an independent tester (a model).
- **Symptom:** 150 deltas of a removed 1 MiB base became 150 MiB.
- **Cause:** each live delta of a removed base was stored whole, in both tiers.
- **Fix:** such a delta takes the closest of the last 16 objects of its chain root that were stored whole. In a pack, the nearest remaining member of
  its chain is a candidate too.
- **Failed attempt:** one substitute per base. An independent tester (a model) still turned 1 MiB into 14 to 61 MiB: squashed branches have different
  direct bases, and siblings can share different parts of one.
- **Given up:** the size still grows for deltas that no single other object covers. 100 branches that each keep a random tenth of the blocks of a removed 1 MiB file
  grow from 1.07 MB to 10.7 MB. A Git delta has one base, so no choice of bases helps: `git repack -adf --window=250` of such branches also takes 10.7 MB. The only small
  encoding keeps the removed object, which a collection promises to remove and an erasure to erase. More than 16 candidates would help only parts that repeat exactly, in turn.
- **Cost:** up to 17 delta computations per such delta, and one if the first candidate is the only one.
- **Tests:** `full_disks::collection_stores_one_whole_object_for_the_deltas_of_a_removed_base`,
  `full_disks::collection_shares_bases_among_squashed_and_dissimilar_deltas`.
