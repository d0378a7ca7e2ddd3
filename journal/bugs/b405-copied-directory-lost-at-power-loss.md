# B405: a power loss destroyed a copied data directory after its node had voted

- **Finder:** an independent tester (a model), in [the check of 0.7.0](../promise-check-0-7.md). Release 0.6.0 has the bug too.
- **Symptom:** Each node in turn moved to a new volume with `cp -a`, and became ready. A commit was acknowledged, and all machines lost power. All five nodes then logged `FORMAT failed its checksum` and moved their data aside, and every read got 503.
- **Cause:** A start synced only the log segments. The other files of a copy stayed in the page cache until the kernel's writeback, by default for 30 s. The witness is of the same boot, so the node voted at once. A restored backup had the same defect after its merge.
- **Fix:** Every start of an existing directory syncs it: by one `syncfs` if it is a mount point, and otherwise by one `fsync` per file.
- **Rejected options, none measured:** `syncfs` everywhere would make each start on a shared file system wait for the dirty data of other programs, such as a build. An `fsync` per file everywhere grows with the packs of a 15 TB node. A sync only after an unverified start misses a move within one boot. A stored inode number of `FORMAT` misses `rsync` into the existing directory. `sync` in the systemd unit misses containers.
- **Cost:** The syncs at each start. The tests that kill a start at each of its syncs have more steps.
- **Tests:** `refquorum-storage`, `sync_failures::syncs_every_existing_file_at_the_start`. The `syncfs` branch has no test in the project. Both branches were checked with five nodes on loop devices, whose backing files were copied to simulate the power loss: each failed before the fix, and passes with it.
