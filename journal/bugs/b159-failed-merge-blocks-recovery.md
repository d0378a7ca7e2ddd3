# B159: one failed merge on a source blocked a recovery

- **Finder:** an independent tester (a model).
- **Symptom:** after a transient error in a recovery, such as a pack index that was rebuilt within a second, a repository stayed unreadable on all nodes.
- **Cause:** a source that skipped the repository in its own merge recorded it as missing, and no longer counted as an input. Every merge needs all inputs.
- **Fix:** the occupancy lists the missing repositories whose data is still an input of the recovery, and the retry counts them.
- **Rejected:** recording them as intact replicas. Three sources with one damaged object would then pass as a majority, and `cluster recover` would refuse to help.
- **Limit:** a cluster that is already in this state needs another `cluster recover`, as before.
- **Cost:** an added field in the stored occupancy.
- **Test:** `sequences::recovery::source_whose_own_merge_fails_once_remains_an_input_of_the_recovery` in the whole-node simulation.
