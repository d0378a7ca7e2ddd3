# B75: an interrupted compaction left bytes that no erasure counted

Found by an independent tester (a model).

- **Symptom.** After a kill during compaction, an erasure and a purge succeeded, and a data file kept the secret.
- **Cause.** The output file is complete before its many records are written. The unrecorded tail had no extent and no dead bytes, so the erasure skipped the file.
- **Fix.** The first erasure of a process truncates each older file that has more than a pack trailer after its last live entry. This needs no new record, so it covers directories of formats 2 and 3.
- **Same mistake.** A compaction copied a damaged entry without counting it. It now writes that output again without the entry; see `compaction_leaves_no_copy_of_a_damaged_entry`.
- **Cost.** That erasure reads the extents of the older files, and looks up all entries of those whose last entry is dead.
- **Test.** `erases_the_bytes_that_a_crash_left_without_a_record` in `crates/storage`, which appends such a tail to a stopped directory.
