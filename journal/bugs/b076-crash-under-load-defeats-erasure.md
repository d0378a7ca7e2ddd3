# B76: a crash under load left bytes that no erasure counted

Found by an independent tester (a model).

- **Symptom.** After a kill at more than 40 MiB/s of small pushes, a purge succeeded, and a shared file kept the secret.
- **Cause.** Packs that bypass the log reach the shared file before their records, and recovery left that tail.
- **Fix.** That of B75.
- **Cost.** That of B75.
- **Test.** `erases_the_bytes_that_a_crash_left_without_a_record` in `crates/storage`, which appends such a tail to a stopped directory.
