# B171: a repository had no name after a recovery

- **Finder:** a model that read the fix of B26.
- **Symptom:** an acknowledged commit that the recovery's source had stored was in no listed repository.
- **Cause:** the source had voted for the commit before it caught up with the catalog. A repository that was never renamed has its name only in its entry, and the check of names started from the roots.
- **Fix:** in a recovered group, each voter lists the repositories with refs to which none of its entries leads. If no register or vote of a majority has the entry either, and the root still has no record, the repository is renamed to `refquorum-recovered/SERIAL`. No disk has its former name.
- **Regression on the way:** any vote counted as a ref, also that for the root which the reuse of a lost name writes, so empty repositories got names, as a reviewer (a model) showed (`nameless::tests::counts_no_vote_for_the_root_as_a_ref`).
- **Cost:** after a recovery, one more scan of the catalog entries of each recovered group, and a new peer request. A cluster with an earlier recovery repeats the check once after the upgrade.
- **Test:** `refquorum-cluster-simulation`, `sequences::recovery::repository_gets_a_name_if_the_source_of_a_recovery_lacks_its_entry`.
