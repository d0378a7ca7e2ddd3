# B19: an interrupted removal deleted a returned seat at the next start

- **Finder:** an independent tester (a model).
- **Symptom:** a read error ended the removal of a group. The seat returned, and the next start deleted its objects but kept its refs.
- **Cause:** the retry did not list the `Removal` keys, and a copy ignored them.
- **Fix:** `resume_removals` precedes each removal and each copy of the group. `BeginRemoval` has a new field; a removal without it is cancelled at the start if the repository has been stored again.
- **Not covered:** objects that an older release has already deleted this way are fetched again only when a request needs them.
- **Cost:** one index scan per copy of a group. Disk format 4.
- **Test:** `io_errors::repeated_removal_finishes_an_interrupted_one`, and for stored state `keeps_a_repository_that_an_older_release_stored_after_an_interrupted_removal`.
