# B243: a restored image lists history that a release before 0.3.0 has purged

- **Status:** fixed for an image that a mark proves to be rolled back.
- **Finder:** an independent tester (a model).
- **Symptom:** two disks got an image under 0.2.0, which then purged the history. After the upgrade and the restoration of those images, four or five nodes listed the last change before the image, with the time of the restoration.
  After a purge of 0.1.0, the restored node and some peers list every change in the image.
- **Cause:** a purge of 0.2.0 stores only a time, and a vote of that release has none. The image has the vote of its last update, but not its commit. The restored replica merges the later version,
  and writes an entry for that vote with the current time, which the purge does not cover. That failed 4 of 4 runs, and 0 of 4 with 3 s between the update and the image. A purge of 0.1.0 stores nothing.
- **No fix by the entries:** for 0.1.0, the nodes cannot tell entries that their peers have purged from entries that their peers have missed.
- **Attempt for 0.2.0:** `record_history` wrote no entry for a vote without `accept_time` if the same merge changed the horizon. That passed 8 of 8 runs, but was not kept.
  The replica cannot order such a vote and the purge, so the rule also drops the entry of an update that followed the purge or was within its retention.
  A listing reads three replicas and relies on each voter's entry, so it could then omit a change. That follows from the code, and was not reproduced.
- **Fix:** a node deletes rolled-back data that a release before 0.3.0 has last copied, once three voters can supply the group, and then copies it like an empty disk. Such data counted as no intact replica anyway.
  A merge from all members and a recovery still use it.
- **Cost:** that node downloads all objects of its seats again, and cannot supply one that is damaged on all its sources.
- **Limit:** an image that no mark refutes equals a rebooted node that has missed the upgrade, so it is merged. So is the source of a recovery. A repetition of `repo gc --retention 0s` after the upgrade covers both.
- **Test:** `stored_formats::replaces_the_data_of_a_restored_image_of_format_2`.
