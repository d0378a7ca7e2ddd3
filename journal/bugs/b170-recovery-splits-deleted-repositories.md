# B170: a recovery split the deleted repositories of a name

- **Finder:** a model that read the fix of B26.
- **Symptom:** after a recovery, a purge of the name answered 204 and kept the objects of an older deleted repository, which had got the name `NAME-recovered-HASH`.
- **Cause:** the recovery had lost a deletion in the middle of the chain of predecessors. The repair could link the older part only below a later deleted repository. It also skipped expired ones, whose bytes only a purge erases.
- **Fix:** a deleted or expired repository never gets a substitute name. Its chain is inserted into the stack of its name, if necessary directly below the live repository.
  The predecessor in a live root now overrides that of the entry, so the link is one swap. A rename first copies it to the entry.
- **Rejected:** writing the entry and then the root. A deletion that reads the old entry and the new root would drop the link.
- **Regression on the way:** a chain went on top of every stack whose bottom had no predecessor, so a repository whose purge the recovery had lost hid the last deleted one, as a reviewer (a model) showed.
  It now goes there only if the name's group was recovered too (`last_deleted_repository_stays_on_top_if_a_recovery_loses_an_earlier_purge`). The order of several unreachable chains is unknown.
- **Stored state:** a repository that an earlier version has renamed keeps its substitute name, because nothing tells it from a live one that an operator deleted under that name. The log has those names.
- **Cost:** the check after a recovery also reads the roots of expired repositories. A cluster with an earlier recovery repeats the check once after the upgrade, and refuses purges and undeletions meanwhile.
- **Tests:** `refquorum-cluster-simulation`, `sequences::recovery::{purge_reaches_the_repositories_below_a_lost_deletion_if_the_name_is_in_use, deleted_repositories_keep_their_name_and_order_if_a_recovery_loses_the_entry_and_a_deletion}`.
