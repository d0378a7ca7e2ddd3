# B477: concurrent forks filled the disk

- **Finder:** an independent tester (a model).
- **Symptom:** Two forks of a branch that was 97 MiB ahead of the default branch took the free space to 0, and a node exited.
- **Cause:** The second temporary copy of a fork was checked once and then written without a check, so each fork counted the same free space.
- **Fix:** Each write of that copy is checked, as is the copy of a file that has the maximum number of links. The first copy is deleted before the insertion.
- **Rejected options, none measured:** A reservation of the whole size needs a second account of the free space beside the measured one.
- **Cost:** Concurrent forks that do not all fit may all be refused.
- **Tests:** `disk_space::concurrent_forks_leave_the_reserve`.
