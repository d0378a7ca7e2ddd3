# B243: a restored image lists history that a release before 0.3.0 has purged (open)

- **Finder:** an independent tester (a model).
- **Symptom:** two disks got an image under 0.2.0, which then purged the history. After the upgrade and the restoration of those images, four or five nodes listed the last change before the image, with the time of the restoration.
  After a purge of 0.1.0, the restored node and some peers list every change in the image.
- **Cause:** a purge of 0.2.0 stores only a time, and a vote of that release has none. The image has the vote of its last update, but not its commit. The restored replica merges the later version,
  and writes an entry for that vote with the current time, which the purge does not cover. That failed 4 of 4 runs, and 0 of 4 with 3 s between the update and the image. A purge of 0.1.0 stores nothing.
- **No fix for 0.1.0:** the nodes cannot tell entries that their peers have purged from entries that their peers have missed.
- **Attempt for 0.2.0:** `record_history` wrote no entry for a vote without `accept_time` if the same merge changed the horizon. That passed 8 of 8 runs, but was not kept.
  The replica cannot order such a vote and the purge, so the rule also drops the entry of an update that followed the purge or was within its retention.
  A listing reads three replicas and relies on each voter's entry, so it could then omit a change. That follows from the code, and was not reproduced.
- **Attempt for both:** the node deleted such an image before its copy. That was undone, because the image can have the only intact copy of an object ([B820](b820-restored-image-is-deleted.md)).
- **Left to try:** a rolled-back node that merges from three voters needs none of its own votes and entries. It could delete only those, in a group that a release before 0.3.0 has last copied, and keep the registers and objects.
  A merge from all members or a recovery must keep them, because they can be the only copy, so the bug would remain there.
  It was not built, because the entries of 0.1.0 also prove a divergence, and keep the objects of the history until the copy has stored those of the sources. By the code, a failed copy could lose both.
- **Workaround:** repeat `repo gc --retention 0s` after the upgrade. Its count covers every earlier vote and entry.
- **Test:** `known/restored_image_lists_history_purged_before_upgrade`, which is expected to fail. It shows the case of 0.1.0; that of 0.2.0 needs that release's binary.
