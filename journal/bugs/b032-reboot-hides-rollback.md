# B32: a reboot hid a rollback from the peers' marks

- **Finder:** an independent tester (a model).
- **Symptom:** Three machines were restored from images that preceded a reboot. The group answered with a stale value, although two peers had later marks.
- **Cause:** A node ignored a missing mark of an unknown storage id, because that may belong to a disk that it has since rebuilt. Each reboot creates such an id.
- **Fix:** A peer's mark and each occupancy record a map version that names their storage id. A missing mark with a higher version is of a later storage, so the data is rolled back.
- **Failed attempts:** None. Three rollbacks of which no running peer and no mark file has a mark remain undetectable.
- **Cost:** Two added stored fields. Marks that an earlier release stored have no version until the next heartbeat.
- **Tests:** `refquorum-cluster-simulation`, `sequences::recovery::marks_of_the_peers_reveal_three_images_from_before_a_reboot`.
