# B607: an export onto an unmounted volume succeeded

- **Status:** partly fixed. An exporter without the state directory of its earlier runs still has the bug, which no compatible change can fix.
- **Finder:** an independent tester (a model).
- **Symptom:** The backup volume is not mounted. `repo export /backup/git` created that directory below the mount point, and exited with 0. The next mount hid the generation, so a restore returned an older state.
- **Cause:** The export creates an absent directory. With the volume absent, nothing in the file system distinguishes that run from the documented first one.
- **Fix:** Each export records the mount point of its directory in its user's state directory. An export at or below a recorded path fails, before and after its work, unless that path is a mount point or has the recorded inode. A record of the mount point instead of the directory also covers one directory per date, and permits a deletion on purpose.
- **Remainder:** A new container, a user without a writable state directory, and the first export of this release have no record. A symbolic link to the directory, or `RequiresMountsFor=`, protects those.
- **Rejected options for it, none measured:**
  - Requiring an existing directory breaks every script that exports into a new one, and still accepts an empty mount point.
  - A marker file with an option such as `--create` is sound, but breaks every first run and the same scripts. Those would pass the option always, and regain the bug.
  - A path in a record of the cluster means nothing across machines, and a container sees a mount point even if the host's volume is absent.
  - A record of the path in the cluster would also refuse the second machine with the same path, and each directory that is deleted on purpose. Without state, this run and a documented first one have the same arguments and the same files, so any fix refuses the first one too.
- **Proof:** Take two machines with the same empty directory `/backup` and no state. On one, a volume with an earlier export belongs there. The other keeps its first copy of the same cluster on its root file system, which must succeed. Both runs have the same arguments, files, mounts and cluster, so they have the same result. `/etc/fstab` could tell some hosts apart, but no container.
- **Cost:** One small file per volume. After the retirement of a volume, an export below its mount point fails until that file is deleted.
- **Tests:** `backups::export_fails_below_the_mount_point_of_an_absent_volume`; `refquorum-admin`, `transfer::volumes::tests`. The expected failure is `backups_0_8/export_without_state_onto_unmounted_volume`.
