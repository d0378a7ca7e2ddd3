# B487: a small pack with large duplicates had an unknown outcome

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A thin pack of 10 KB, which changed 120 files of 15 MiB, got "outcome unknown" when it was pushed to a second branch.
- **Cause:** Since B250, each peer inflates and hashes the stored duplicates of an attachment before it votes, within the timeout of the transaction.
- **Hidden by B435:** Its fix replicates a pack first if the compressed bases exceed 32 MiB. Those of the script had 67 MB, so it passed. With files that compress to 11 MB, it failed again.
- **Fix:** The coordinator also replicates a pack before its transaction if the estimated cost of its duplicates exceeds 32 MiB.
- **Limit:** The estimate uses the coordinator's entries. A peer may have deeper chains, or the objects of a rejected push that the coordinator lacks.
- **Cost:** Such a push takes the round trips of a large one. Each small push looks up its objects once more on the coordinator.
- **Tests:** `refquorum-cluster`, `repository::update::tests::attaches_no_small_pack_whose_duplicates_are_large`.
