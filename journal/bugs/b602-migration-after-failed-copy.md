# B602: an export deleted the files of 0.6.0 after a failed copy

- **Finder:** an independent tester (a model).
- **Symptom:** On a full network disk without hard links, generation 0 had an empty bundle, and the originals were gone.
- **Cause:** `fs::copy` ignores the result of `close`, and the later sync used another descriptor. Nothing compared the copy.
- **Fix:** The copy is synced on its own descriptor, and compared before its publication. Every removal of the originals compares them again, so it keeps those that remain beside an incomplete copy of 0.7.0.
- **Rejected options, none measured:** A rename of the originals would leave a moment without a complete export.
- **Cost:** The move reads the bundle four times, once per repository.
- **Tests:** `transfer_faults::export_keeps_the_files_of_release_0_6_after_a_lost_write_of_their_copy` and `keeps_the_files_of_release_0_6_beside_their_incomplete_copy`.
