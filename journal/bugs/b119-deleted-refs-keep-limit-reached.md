# B119: deleting refs did not lift the ref limit

Found by an independent tester (a model).

- **Symptom.** After 5% of the refs were deleted at `max_refs_size`, creations were still rejected.
- **Cause.** Tombstones count until their purge, which needed a sixteenth of the live refs.
- **Fix.** After a rejection by the limit, `min_vacuum_count` (2,048) tombstones are enough.
- **Limit.** Up to 2,048 tombstones still count. Without that minimum, each deletion in a full repository would stop all its updates for a purge.
- **Cost.** A full repository purges more often, and its updates wait for each purge.
- **Test.** `tombstones::deletion_of_a_few_percent_of_the_refs_lifts_max_refs_size`.
