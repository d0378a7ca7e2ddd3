# B607: an export onto an unmounted volume succeeds (open)

- **Finder:** an independent tester (a model).
- **Symptom:** The backup volume is not mounted. `repo export /backup/git` creates that directory below the mount point, and exits with 0. The next mount hides the generation, so a restore returns an older state.
- **Cause:** The export creates an absent directory. With the volume absent, nothing in the file system distinguishes that run from the documented first one.
- **Workaround:** Name a symbolic link to the directory, which fails without its target, or give the job's unit `RequiresMountsFor=`.
- **Rejected options, none measured:**
  - Requiring an existing directory breaks every script that exports into a new one, such as one per date, and still accepts an empty mount point as the export directory.
  - A marker file with an option such as `--create` is sound, but breaks every first run and the same scripts. Those would pass the option always, and regain the bug.
  - A record of the directory on the exporting machine is absent in a new container. It also rejects a directory that was deleted on purpose.
  - A record in the cluster has the second defect too, and a path means nothing across machines.
  - `/etc/fstab` lacks mount units, automounts and manual mounts.
  - An option that demands an existing export directory protects only those who know of the bug, as the symbolic link does.
- **Tests:** None passes. The fix needs a decision to break the first run.
