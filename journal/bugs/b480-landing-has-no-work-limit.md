# B480: a landing had no work limit

- **Finder:** an independent tester (a model).
- **Symptom:** Repeated subtrees, a lock file, 9,000 merge bases or long wildcard attributes blocked a branch for minutes.
- **Cause:** The build of a batch had no cost limit, timeout or cancellation, and compared all pairs of bases.
- **Fix:** Each change has `max_landing_cost`, which charges the match of attributes in advance. A build is cancelled after 15 s. One walk reduces the bases.
- **Rejected options, none measured:** To charge each diff for its worst case would reject all large files, so a diff needs that much headroom, up to half of the limit, and is charged for its hunks.
- **Cost:** A change above the limit gets 422, such as a rebase of several commits across 15,000 hunks of one file. One diff still cannot be interrupted, and a disconnection does not end a build.
- **Tests:** `refquorum-git`, `merge::limits::bounds_the_cost_of_repeated_subtrees`, `bounds_the_cost_of_repeated_diffs`, `charges_wildcard_attributes_before_their_match` and `bounds_the_number_of_bases`. The timeout has no test.
