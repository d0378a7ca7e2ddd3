# Leads on membership and recovery

- **The bundles of excluded data omitted the ref history.** Reproduced and fixed. A bundle now has the retained values that a member of the new generation lacks, and a repository
  also gets one if only its versions differ. Saving the whole history would take memory and time in proportion to it. Test: `sequences::recovery::bundle_has_the_excluded_values_that_a_later_push_has_replaced`.
- **A node without a seat kept erased bytes.** Reproduced and fixed; see [B150](b150-rebuild-copies-erased-object.md).
- **A seat copy from an empty nearest source went one repository at a time.** Reproduced and fixed. The shared request now goes to the nearest source that has the repositories.
  Test: `sequences::recovery::small_repositories_are_copied_in_batches_although_the_nearest_member_is_empty`.
- **`CREATE_CLUSTER` stayed after the founding.** It also survived the replacement of a damaged storage, so `init` alone could have founded a second cluster after a reinstallation of all founders that kept
  this file. That was not run. The node now deletes the file once it has a map. Test: `sequences::seats::founding_consumes_its_request`.
- **`recover` had to be run twice with one full and one damaged source.** Reproduced and fixed. The full source kept a value if a peer stored its commit, whatever that reached. The peer now verifies the whole value,
  and the check is repeated if that reveals damage. Test: `disk_space::one_recovery_undoes_a_push_that_one_source_lacks_and_the_other_cannot_read`.
- **K18 and K22** were not run again. Each admission still holds by design, and contradicts no guarantee; see [K18](k018-limits-of-an-erasure.md) and [K22](k022-trust-in-peers.md). The one exception, B170, is fixed.
- **K27** was not run again: it needs a repository that grows by about 50 MB/s, on a machine with idle cores. The copy is still limited by `copy_rate` and runs at a low priority, so it holds, and the guarantees exclude a duration for a rebuild.
