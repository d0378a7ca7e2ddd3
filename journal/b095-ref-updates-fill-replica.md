# B95: ref updates fill a full replica (open)

- **Finder:** an independent tester (a model).
- **Symptom:** a replica in its reserve stores every vote until ENOSPC, and cannot restart. Creations of repositories do the same.
- **Cause:** only the coordinator checks the space, and only for a majority.
- **Failed attempt:** below 7/8 of its reserve, a replica treated new ref values like absent objects while three others had the space. The
  script passed, but an independent tester (a model) found four regressions, so it was reverted:
  1. The replica never stored a rewind, so `gc` could not free it and an erasure failed.
  2. Its fetch of present objects succeeded at once and was repeated, which took most of a core. Deletions of repositories through it got 503.
  3. After a reboot, its merge skipped every repository with a skipped update, which could cost that repository its majority.
  4. A long poll on it missed a change until its deadline.
- **A fix needs** a state of its own for a replica without space, which still stores the updates that free space and its merge, and proxies polls and writes.
