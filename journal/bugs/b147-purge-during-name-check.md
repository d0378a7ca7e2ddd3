# B147: a purge during the check of names missed repositories

- **Finder:** an independent tester (a model), while testing the fix of B26.
- **Symptom:** after a recovery that lost a name's catalog entry, a purge of the name answered 204. The check then attached its other deleted repositories to it.
- **Cause:** the check attaches the repositories one at a time, and a purge or undeletion took the partial chain for complete.
- **Fix:** both are refused until a majority of every group has checked its names under the latest recovery epoch. Each node confirms that in the background and stores the epoch. A read of the catalog carries the recovery epoch of the replica that answers, so a node with an older map refuses too.
- **Not chosen:** refusing only the names of recovered groups. A root that a recovery has rolled back can have a name in any group.
- **Cost:** no purge or undeletion in the whole cluster during the check, which a group without a majority or a diverged repository with a root record can prolong. One new metadata key and peer request, and a field in the response to `ReadRegister`.
- **Test:** `refquorum-cluster-simulation`, `sequences::recovery::purge_and_undeletion_wait_for_the_check_of_the_names`.
